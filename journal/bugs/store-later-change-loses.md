# A change that followed an acknowledged one was acknowledged and ignored

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** In the simulation, with one clock 2 s ahead and a node down, or with a clock that had once been ahead.

**Cause.** Only the calendar ordered changes that went through different nodes between two snapshots.

**Fix and cost.** [Versions are drawn above all earlier ones](audit-late-packet-undoes-closure.md), for maps too. The
calendar only lifts them, so that they also beat the versions that a salvage has lost.

**Tests.** `OrderOfChanges.*`.
