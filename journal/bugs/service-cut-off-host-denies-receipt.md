# A cut-off host said that a covered batch was not covered

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** An ingest node and a query node were cut off together. `CheckReceipt` there said "not yet" of a batch
that the other side had confirmed.

**Cause.** The node asked itself whether it was up to date only if it heard no query node.

**Fix.** It says "not yet" only while it counts in the store and hears a majority. Otherwise it answers `unavailable`.
It still confirms batches that its old snapshot covers.

At first it also had to know the newest committed snapshot. It does not for a moment after each commit, and a calm audit
then had 2 calls of 55,016 refused.

**Test.** `test_a_covered_batch_is_not_denied_by_a_host_that_is_cut_off_with_its_query_node` in
`tests/end_to_end/one_snapshot_test.py`.
