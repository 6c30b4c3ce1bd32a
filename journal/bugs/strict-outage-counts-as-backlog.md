# An outage of the store counted as a backlog

Status: fixed. Found by a tester (a model) in the check of the promises: seed 93000 broke L6.

**Seen.** The ingest majority was away for 135 s, in a map switch. Pushes got "region 0 has too many probes to match" in the outage, and for 7 s after it. Answers were degraded until 22 s after it.

**Cause.** A region was full once its oldest batch had waited a minute, which is meant for a stuck owner. But the last batches before an outage wait through all of it. So the feed was shut out until a snapshot covered them, and drivers then
needed several fixes to date their places again. Any ingest node that is cut off for a minute had the same reason to give `resource_exhausted` for `unavailable`.

**Fix.** The age of a backlog counts only once the node has heard a majority for 20 s, with no gap of over 5 s. Its size always counts.

**Measured,** once, with the ingest nodes cut apart for 75 s in a roll-back. Plain clients got 215 such refusals without the fix, and none with it. Answers were fresh after 17 and 10 s. Seed 93000 then kept L6, in one run.

**Test.** `PipelineTest.BatchesThatWaitOutAnOutageOfTheStoreAreNoBacklog`.

**Cost.** A region whose owner really is stuck gets 20 s more of probes after each outage, within the limit of 30 s of work.
