# `snapshot export newest` gave an older snapshot in silence

Status: fixed. Found by a tester (a model) while exporting through an ingest node that was cut off.

**Cause.** The command took the last snapshot that the node had heard of.

**Fix.** It takes the last of the list that a majority has confirmed. Without one it fails, and names the id of the node's last snapshot, which can still be exported.

**Test.** `Export` in `ingest_disks_test.py`.

**Cost.** `newest` needs a majority of ingest nodes.
