# After a burst of probes, a region stayed far behind

Status: open. Found by a tester (a model) in [the check of the promises](../audit.md#checking-the-promises-for-070), with the whole cluster on four cores.

**Seen.** With seed 2204, ages reached 37 s, 34 s after a burst of 5 M probes and with no fault. The check allows 30 s. With seed 2201 they reached 84 s,
and answers were degraded. There the region was adopted by an ingest node that was stopping, then by one that started again, and then by a third. The
ages were honest.

**Cause.** Not found. It may be the backlog on so few cores, and each new owner beginning it again. On five idle cores the same size of burst was in a
snapshot after 11.1 s with 0.5.0, 10.6 s with 0.6.0 and 10.9 s with 8703cd7, in one run each. The traffic node took 9.6, 11.4 and 12.6 s of CPU.

**Fix.** None was tried.

**Test.** None.
