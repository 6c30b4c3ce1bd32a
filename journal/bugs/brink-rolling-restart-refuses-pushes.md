# A rolling restart on starved machines refuses pushes for minutes

Status: fixed. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** An eighth of a platform ran on three machines of one core, whose hosts took 30% of their time. Its ingest and traffic nodes were restarted as the runbook says. An acknowledged batch waited 221 s, where the promise is 120 s, and all pushes were refused until 120 s after the last node was back. With nothing taken by the hosts, the wait was 18 s.

**Cause.** A restarted traffic node was ready with no region, so the next node stopped with 16 regions that all moved at once. New owners gave up on their copies after 1.5 s, and began from checkpoints. Ingest nodes then adopted regions on the same cores. The logs also showed that late owners were dropped while a new owner waited for their copy.

**Fix.** [A slow node is not a dead one](../slow-is-not-dead.md), which also has the runs, the costs and the failed attempts. In two runs of the case, no push was refused, no copy was given up, and a batch waited 75 and 71 s at most.

**Test.** `BusyMachines.*`, `BusyOwners.*` and `OwnersArriving.*`.
