# After an outage, a new owner lost most of the last seal's jams

Status: fixed. Found by a tester (a model).

**Seen.** After 135 s without ingest nodes and a restart of the owner, trips of 307 s and 559 s took 154 s and 313 s.

**Cause.** The 100 s for which such jams stand counted from the checkpoint, and so had passed in the outage. And a new jam under eight times free flow was taken for flowing traffic, which spreads to the roads around it.

**Fix.** The 100 s count from the new owner's first estimate. A road counts as jammed if it takes over twice its time at free flow, and over 1.5 times that at the checkpoint.

**Test.** `LastSealsJams.AreHeldFor100SecondsAfterAnOutage`.

**Cost.** Slow traffic that is taken for a jam ends after those 100 s, and does not fade.
