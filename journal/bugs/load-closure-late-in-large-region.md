# A closure in a large region took up to 13 s to reach answers

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** In a region of 4.8 M segments, on nodes of two threads, a closure that came just after a round was in answers
after 12.8 s. The promise is 10 s.

**Cause.** Four waits in a row: up to 5 s for the next round, a new layout on the owner, the same on each query node, and the leases.

**First fix.** The leader reads the orders twice a second, and starts a round as soon as they hold a closure that the newest snapshot lacks
(`snapshot/overrides/closure_watch.h`). It did so at most once in two periods. A closure that closely followed another was still late, as the
layouts queued.

**Second fix.** Barriers change only the turns within leaves. So a new layout now takes the last whole one's cells, and makes forks
only for the leaves that differ (`overlay/cells/patched_tree.cc`). The two share a heap, so customization keeps every unit whose
speeds and turns are unchanged. A query node no longer makes a region's new labels before it stages the snapshot. A quiet time saves up
four early rounds. And a plan looks only at the segments that have lost a way in or out, and their neighbours (`map/affected.h`).

**Measured.** The first case's map, with 100,000 cars and all nodes on three cores. Ten closures in a row, each just after a snapshot,
took 13.1 to 19.9 s before. With the new layouts they took 4.8 to 8.3 s. The early rounds then made plans queue, for up to 9.9 s.
With the smaller plans they take 3.4 to 6.7 s, and set speeds 6.4 to 6.9 s. A closure of a whole city's main roads was not timed on that map.

**Tests.** `Customize.AfterAnyClosuresEqualsAFreshLayoutAndSharesTheRest`, `Limits.APlanForOneClosedStreetLooksOnlyNearIt`,
`PipelineTest.AClosureDoesNotWaitForTheNextRound`,
`ASecondClosureDoesNotWaitEither` and `AStreamOfClosuresMakesFewMoreSnapshots`.

**Cost.** Two reads of the store a second on the leader. A layout keeps its leaves' entries, and a changed one has a second copy of its
cells and of the forks that differ. After closures change, a region's calls take about twice the CPU until its labels are made.
