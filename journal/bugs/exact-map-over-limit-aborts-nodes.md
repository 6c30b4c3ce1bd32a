# A map that was built and staged aborted every query node

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A map with 600 roads at one junction built and staged. At the switch every query node ended, and again after
each restart.

**Cause.** The overlay's limits were checked only when a node laid a region out, and nothing caught the failure.

**Fix.** `map build` lays the whole map out before it puts the file in place, and `map stage` does so before it uploads. Both
name the place. A query node that meets such a map anyway logs it and goes on with the snapshot that it has. Turns are now grouped
before any is banned, since a ban could split a group, and so take a map that was just within the limit past it.

**Tests.** `closures_test.py` (build, and stage of a file that 0.5.0 built), and `Limits.*`.

**Cost.** Both commands take the time of one layout more. A node's own `--map` is not checked at its start, which would slow every
restart. So a file of this kind from an earlier release, given there, ended an owner of a region with a border up to 0.9.0.
Since [a job's exception ends no node](call-exception-ends-node.md) (`ThrowingJob`), the owner logs the place and the remedy at each try, and no snapshot is made.
That was seen on the real programs, with a map of two regions that was built with the check taken out.
The owner's node now reports the reason for `status` until the region has a seal (`ThrowingJob.IsReportedForAsLongAsItKeepsARegionFromBeingSealed`). That was run only in a simulation, with another exception.
