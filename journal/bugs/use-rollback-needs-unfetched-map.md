# `map rollback` never worked through an ingest node that was replaced since the switch

Status: fixed. Found by a tester (a model) while replacing ingest disks with a road closed.

**Seen.** The command retried until its time-out, with "this node does not have map ... yet".

**Cause.** The check of the closures needs the previous map, which a node fetched only once the roll-back was ordered.

**Fix.** An ingest node fetches the map of a roll-back while any node has it.

**Test.** `WithEveryIngestDiskReplaced` in `map_switch_test.py`.

**Cost.** A new ingest node fetches one more map, which the others keep too.
