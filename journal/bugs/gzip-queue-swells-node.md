# Inflated queries wait for their loop uncharged

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** 200 gzipped queries of 16 kB grew an ingest node by over 1.2 GB.

**Cause.** [The thread that inflates](door-gzip-holds-up-matching.md) was quicker than the loop, and a body was charged only once the loop took it.

**Fix.** It is charged as soon as it is inflated, and refused if there is no room.

**Test.** `Callers.InflatedQueriesThatWaitForTheirLoopAreCharged`.

**Cost and wrong turns.** Nothing.
