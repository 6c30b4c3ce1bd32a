# A query node of the advised size was killed for memory

Status: fixed. Found by a tester (a model).

**Seen.** A node held 6 M segments in 2,457 MiB. It got departures and calls with `avoid`, and then three times its other calls. It failed most matching calls, and the kernel killed it 25 to 44 s into the overload, in four runs of six.

**Cause.** Metrics, waiting calls and claimed snapshots each had an allowance, whatever else was in use. Metrics kept 750 MiB while the rest grew by 300, and only labels ever gave way.

**Fix.** All are charged to [one budget](../charged-before-taken.md), which has the measurements and the costs. Metrics shrink when their share does, even those in steady use.

**Test.** `MemoryBudget.GrantsOnlyWhatFits*`, `MetricCacheTest.PartsInSteadyUseGoWhenTheNodeNeedsItsMemory`, `Allowances.ClientsGetOnlyWhatTheNodesMemoryLeaves` and `Street.AShelfKeepsTheOldestClaimedSnapshots*`. No test runs a node in a cgroup.
