# A restart of the query nodes hid a restored volume

Status: fixed. Found by a tester, a model. Answers drove over a confirmed closure when a restored volume made a majority after every query node had restarted.

- **Cause:** Only running query nodes could tell the store of a snapshot that it had lost.
- **Fix:** Each keeps its last id and the cluster's in `last-snapshot`, and names them when it starts. The store passes over another cluster's, and one whose loss was accepted. It stays open while all such nodes are away or have lost their folders: see [lost-data.md](../lost-data.md#what-stays).
- **Test:** `test_it_stops_though_the_query_node_was_down_too`, `test_a_query_nodes_old_folder_stops_no_store_after_a_salvage_or_a_restore`.
- **Cost:** Four syncs on each query node for each snapshot, which no answer waits for. Restarted query nodes answer nothing while the store is stopped.
