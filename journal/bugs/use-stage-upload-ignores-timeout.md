# The upload of `map stage` ignores `--timeout`

Status: open. Found by a tester (a model) while [freezing an ingest node's file system](store-hung-disk-not-reported.md).

**Seen.** `map stage --timeout 20` through that node hung for 300 s.

**Cause.** Each chunk has a fixed five minutes, `kUploadTimeout` in `src/node/map_copies.cc`.

**Test.** `test_an_upload_to_a_node_that_hangs_ends_with_the_timeout` in `map_switch_test.py` is the expected failure.
