# A cut-off ingest node listed old overrides as if they were current

Status: fixed.

**Seen.** Found by two testers (models) while cutting off and pausing nodes. For as long as a cut lasted, `override list`
through that host lacked a new closure, and showed a removed one as in effect. After a pause it did so for up to 0.9 s.

**Cause.** The list came from the node's newest snapshot, with no check that this was current.

**Fix.** The node answers only while it is sure of the snapshot in service, [as for receipts](service-cut-off-host-denies-receipt.md).
Otherwise it says `unavailable`, so that a query node tries another. That alone left the closure listed as not in effect
after 3 of 4 pauses, since a node that wakes hears no query node at first. So it waits up to 2 s for one.

**Test.** `LateChanges.ANodeThatHasMissedOneGivesNoListWithoutIt`.

**Cost.** With no majority of ingest nodes, overrides cannot be listed. With no query node, a list takes 2 s.
