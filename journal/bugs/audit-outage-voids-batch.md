# A batch that waited out an outage changed nothing

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Ten acknowledged jams were in no snapshot after 320 s without an ingest majority.

**Cause.** Their holds were over 300 s old when they were matched, by a clock that counted the outage.

**Fix.** Each fix carries how late it was when the cluster got it, and only that can make it too old. Silence is counted
from one estimate to the next, at most 15 s at a time, and is sealed. So a batch stands for at least two minutes of
snapshots, unless cars have got through since.

**Test.** `BrokenFeed.ABatchCountsHoweverLongItWaited`, which also changes the owner right after the outage, and
`BrokenFeed.ABatchThatWaitedYieldsToCarsThatGotThroughMeanwhile`.
