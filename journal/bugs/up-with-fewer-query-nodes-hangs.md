# `kestrel up` with one ingest node and fewer query nodes never came back

Status: fixed. Found by a tester (a model) with real processes, in a change that was not yet released.

**Seen.** After a reboot, `up --ingest 1 --query 1` never answered on a folder that had had three query nodes.

**Cause.** The ingest node waited for most of its last query nodes to [vouch for its disk](../safe-default.md).

**Fix.** `up` gives a lone ingest node `--trust-disk` if the folder has a query node that it no longer starts. All its nodes share one disk, so a restore of that disk was never seen. An anchor that is ahead of the node's folder still stops it.

**Cost.** `status` then warns of `--trust-disk`, until the unused query nodes' folders are deleted.

**Test.** `test_a_lone_ingest_node_comes_up_with_fewer_query_nodes_after_a_reboot` in `up_test.py`.
