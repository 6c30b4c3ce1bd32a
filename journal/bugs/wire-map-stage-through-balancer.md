# `map stage` through a balancer failed, and blamed a restart

Status: fixed. Found by a tester (a model), behind both balancers. The error is now true, but the command still needs a node's own URL.

**Seen.** "The upload was interrupted by another, or by a restart of the node; start it again."

**Cause.** A map goes up in chunks of 1 MiB, which the balancer sent to different nodes.

**Fix.** The error names that cause too, and says to use the URL of one node. So does [the manual](../../docs/map-updates.md).

**Test.** `test_staging_a_map_through_a_balancer_says_to_name_a_node` in `tests/end_to_end/balancers_test.py`.

**Cost.** None.
