# A rolling restart on starved machines refuses pushes for minutes

Status: open. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** An eighth of a platform ran on three machines of one core, whose hosts took 30% of their time. Its ingest and traffic nodes were restarted as the runbook says. An acknowledged batch waited 221 s, where the promise is 120 s, and all pushes were refused until 120 s after the last node was back. With nothing taken by the hosts, the wait was 18 s.

**Likely cause.** A restarted traffic node is ready with no region, and `Round::rebalance` returns one at a time, so the next node stops with 16 regions that all move at once. `Follower::hand_over` takes an owner whose last seal is 10 s old for stuck, and waits only 1.5 s for its copy. About 40 moves therefore began from checkpoints. Ingest nodes then adopted 20 to 37 regions, on the same cores.

**Why it stays.** No fix was tried.

**Test.** There is none. It takes nodes that compete for a core, and a job's time in the simulated cluster is set by the test, whatever else runs.
