# After a failed `members set`, losing one ingest node of three froze all answers

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Growing from three ingest nodes to five failed, and the two new ones were stopped. When one of the
three died, batches were still acknowledged, but no snapshot came into service.

**Cause.** The store's learners were made voters of leases, so a switch needed three of five.

**Fix.** Leases, the leader's fitness and the calendar go by `ReplicaStatus::voters`, which has no learners.

**Test.** `test_the_new_nodes_of_a_failed_change_get_no_vote` in `tests/end_to_end/voters_test.py`.
