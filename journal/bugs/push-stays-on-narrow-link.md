# A push waits out its deadline on a narrow link

Status: fixed in simulation. The run with the real link was not repeated. Found by a tester (a model), in a strict run of the promises.

**Seen.** One of three ingest nodes could receive only 4 Mbit/s for 15 s. Pushes through the C++ library took up to 7 s, and one of 2,000 ran into its deadline of 10 s. That breaks L2. No acknowledged batch was lost.
The nodes answered each push in under 0.6 s, so the time went on the link.

    tests/promises/run.py --seed 8 --ingest 3 --query 3 --teams one --metrics --trips --faults narrow_leader:15

It showed in one of two runs with that fault.

**Cause, from reading.** `may_hedge` sends no second copy of a batch while its node is heard from, since a copy would fill the link that the first is waiting for. That is right if the narrow link is the caller's.
Here it is one node's, and the other two were free.

**Fix.** Once a third of its time has passed, a batch gets one copy. That goes only to an ingest node that has none of the thread's calls, or has acknowledged a batch promptly within the last second.
So if the narrow link is the caller's, each other node gets at most one copy at a time.

**Test.** `Split.NoBatchWaitsOutItsDeadlineBehindOthersOnOneNodesNarrowLink`.

**Cost.** Such a batch may be stored twice, and its probes count once.
