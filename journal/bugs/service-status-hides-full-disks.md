# `kestrel status` showed no problem with two disks full

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A disk was reported only once history had been cut, which the fullest disks do not do. An ingest node now warns whenever it
has under 1.5 GiB free, and says if it refuses batches. `status` also has a line once no snapshot has been committed for
three times a leader's patience, 28 s by default, whatever the cause.

Two fixes of this met, and the warning stood twice in its line. The store's is the one that stays.

Tests: `FullDisk.IsReportedThoughNoHistoryCouldBeCut` and `Status.SaysWhenSnapshotsHaveStopped`.
