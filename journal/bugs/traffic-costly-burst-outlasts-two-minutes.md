# A burst of poor fixes was acknowledged, and stopped a region's seals for minutes

Status: partly fixed.

**Seen.** Five million fixes at 45 µs each were all acknowledged, and waited up to 439 s.

**Cause.** Admission learned an owner's speed only from seals, and no seal came while one job matched a whole read.

**Fix.** Reads are matched in slices, so seals and measured speeds keep coming. Intake foresees slow fixes by the gaps
between a sample of drivers' fixes, and promises one owner at most 12 s of such work that no snapshot has yet.

Judging cost by a fix's accuracy was tried first and failed: fixes 70 s apart and 300 m off took 37 to 115 µs on a busy
machine, whatever accuracy they claimed.

A driver counts as sparse only from its fifth fix on one ingest node. With fewer, a 4 s feed that is spread over five
nodes looks sparse too. So a burst from a million drivers with four poor fixes each is still admitted by its size alone,
until the first seals report the speed.

**Tests.** `end_to_end.costly_burst_test`, `SparseDrivers.AreToldFromOthersWhoseFixesGoToSeveralNodes`,
`PromisedWork.IsLimitedForEachOwnerUntilASnapshotHasIt`. `SparseDrivers.AreToldFromTheirSecondFixOn` has the expected
failure.

**Cost.** By the sums, one owner takes at most about 70,000 fixes a second through each ingest node from drivers that
report every 30 s, however fast it is. Intake keeps a table of 2 MB.
