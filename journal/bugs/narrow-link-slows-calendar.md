# A narrow link makes a node's calendar slow

Status: fixed in 588d6341, after which the run has not been repeated. Found by a tester (a model), in a strict run of the promises.

**Seen.** A vendor's file was set through an ingest node that could receive only 4 Mbit/s, with a queue of 100 ms. Its age was then up to 82 ms too low in unmarked answers, where other files' ages were at least 17 ms too high. That breaks H3.

    tests/promises/run.py --seed 8 --ingest 3 --query 3 --teams one --metrics --trips --faults narrow_leader:15

It showed in one of two runs with that fault.

**Cause, from reading.** `Calendar::ask` takes a peer's clock to have been read halfway through the round trip. If only the replies are delayed, both peers look slow by half of that, and so does the median.
A file or a fix then looks that much less late. Readings that take over 2 s are dropped, so the error is under a second.

**Fix.** The peer's offset lies between the two that the call's start and end give. If the node's own is in that range, the peer is taken to agree with it.
