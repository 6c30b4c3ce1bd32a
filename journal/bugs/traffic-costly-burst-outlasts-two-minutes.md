# A burst of poor fixes was acknowledged, and stopped a region's seals for minutes

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** Five million fixes at 45 µs each were all acknowledged, and waited up to 439 s.

**Cause.** Admission learned an owner's speed only from seals, and no seal came while one job matched a whole read.

**Fix.** Reads are matched in slices, so seals and measured speeds keep coming. Intake foresees slow fixes by the gaps
between a sample of drivers' fixes, and promises one owner at most 12 s of such work that no snapshot has yet.

Judging cost by a fix's accuracy was tried first and failed: fixes 70 s apart and 300 m off took 37 to 115 µs on a busy
machine, whatever accuracy they claimed.

At first a driver counted as sparse only from its fifth fix on one ingest node, since a 4 s feed that is spread over five
nodes has long gaps on each. A tester (a model) then sent 5 million fixes as four to a driver, and 49 of 111 batches waited
over 120 s. Now the fewer gaps are known, the longer they must be. That alone failed for two fixes 55 s apart, so any gap
of 16 s counts if its two ends come within 2 s.

**Tests.** `end_to_end.costly_burst_test`, `SparseDrivers.AreToldFromOthersWhoseFixesGoToSeveralNodes`,
`SparseDrivers.AreToldFromTheirSecondFixOn`, `PromisedWork.IsLimitedForEachOwnerUntilASnapshotHasIt`.

**Limit.** By reading, a burst whose drivers each send only one fix to any ingest node is admitted by its size alone,
until the first seals report the speed.

**Cost.** By the sums, one owner takes at most about 70,000 fixes a second through each ingest node from drivers that
report every 30 s, however fast it is. Intake keeps a table of 2 MB.

`SparseDrivers.AreToldThoughEachFixGoesToAnotherNode` is the expected failure for the limit. It shows that intake foresees no work, and not the wait that follows.
