# `members set` that only added nodes returned before the new set gave the leases

Status: fixed.

Found by a tester (a model) while killing nodes just after a change of members.

**How it showed.** Three ingest nodes became five, and two of the first three were killed at once. Batches were acknowledged,
but answers stayed on one snapshot until `declare-gone`.

**Cause.** The next switch needed a majority of the old three, and the command waited only for removed nodes.

**Fix.** It waits until no group of ingest voters differs from the new members.

**Cost.** Growing takes one switch longer, or 5 s while no query node is up.

**Test.** `test_any_minority_may_fail_once_members_set_has_added_nodes` in `tests/end_to_end/voters_test.py`.
