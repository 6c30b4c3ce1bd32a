# Replacing the ingest nodes could stop snapshots for good

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A blank node's store client dropped every URL that was no member, its own too. If the old nodes stopped before its next
call, it knew only dead ones. The pipeline now gives it the replica's voters ten times a second.

Test: `Replacement` in `ingest_disks_test.py`. No cost.
