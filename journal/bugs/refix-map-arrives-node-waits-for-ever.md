# Nodes waited for ever for a map that was in place

Status: fixed. Found by a tester, a model. A new cluster's nodes were started 3 s before their `--map` file came, and `init` timed out.

- **Cause:** The [wait for a cluster](lead-mapless-node-exits-before-leader.md) never looked at the file again. Before it, the node exited and was restarted.
- **Fix:** Each try looks for the file first.
- **Test:** `test_a_node_that_waits_takes_a_map_that_is_put_in_place` in `join_test.py`. Its check for leftover files, which had been narrowed to `typo.map`, covers `typo*` again.
- **Cost:** None. A file that is still being copied under its final name ends the node, as it does at a start.
