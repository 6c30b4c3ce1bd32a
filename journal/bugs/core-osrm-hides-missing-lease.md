# OSRM's answers lacked the mark for no lease

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A node that was cut off gave `NoRoute` from an old snapshot with no `Kestrel-No-Lease`.

**Cause.** That API set the snapshot's header by itself.

**Fix.** One function sets both headers.

**Tests.** `test_an_answer_says_when_its_node_has_no_lease`.

**Cost.** None.
