# A closure in a large region took up to 13 s to reach answers

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** In a region of 4.8 M segments, on nodes of two threads, a closure that came just after a round was in answers
after 12.8 s. The promise is 10 s.

**Cause.** Four waits in a row: up to 5 s for the next round, a new layout on the owner, the same on each query node, and the leases.

**Fix.** The leader reads the orders twice a second, and starts a round as soon as they hold a closure that the newest snapshot lacks
(`snapshot/closure_watch.h`). It does so at most once in two periods, so a stream of closures adds at most half as many snapshots
again, and nothing to a burst's backlog.

**What is left.** A closure that comes within two periods of the last early round still waits for the next regular one. More early
rounds would not help: laying such a region out on the owner and then on the query nodes takes longer than the gap between them, so
they would queue. That needs a layout that can be changed in place.

**Tests.** `PipelineTest.AClosureDoesNotWaitForTheNextRound` and `AStreamOfClosuresMakesFewMoreSnapshots`.
`PipelineTest.ASecondClosureDoesNotWaitEither` is expected to fail.

**Cost.** Two reads of the store a second on the leader.
