# The upload of `map stage` ignores `--timeout`

Status: fixed. Found by a tester (a model) while [freezing an ingest node's file system](store-hung-disk-not-reported.md).

**Seen.** `map stage --timeout 20` through that node hung for 300 s.

**Cause.** Each chunk had a fixed five minutes.

**Fix.** Each has `--timeout`, and at least 5 s.

**Test.** `test_an_upload_to_a_node_that_hangs_ends_with_the_timeout` in `map_switch_test.py`, which was an expected failure.

**Cost.** A `--timeout` that is shorter than the node's check of a large map now fails the upload.
