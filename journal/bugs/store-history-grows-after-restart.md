# Ingest disks filled after a power cut, and `status` understated the history

Status: fixed.

**Seen.** In [the audit](../audit.md), disks fell under 1.5 GiB after a power cut, and history was cut. `status` said 40 s
where 839 s were kept.

**Cause.** Found by a tester (a model) while reading the catalog. A start took every stored snapshot to be new. So none
went for another 15 minutes, the history grew to twice its size, and the figure was the time since the start. The
audit's run was not repeated.

**Fix.** A stored manifest has its time of arrival, by a clock that runs while the node does. The calendar was rejected
for this, as a step of it would delete history.

**Test.** `DiskStory.SnapshotsKeepTheirAgesThroughPowerCuts`.

**Cost.** A few bytes in each stored manifest. Time that a node was down does not count, and snapshots of earlier releases
count as new once.
