# `map stage` waited for a map that the nodes had just deleted

Status: fixed. Found by a tester (a model) while staging two maps in turn.

**Seen.** Stage B, then C, then B again within 10 s. The command uploaded nothing, and waited its 600 s with "no node has map".

**Cause.** It looked once whether a node held the map, before its order. Nodes delete a map 10 s after the last snapshot that
named it, which can be before the order is in one.

**Fix.** It uploads whenever the status shows no live node with the map. That also covers the death of the node that took it.

**Test.** `test_a_map_is_staged_though_the_nodes_delete_it_before_the_order_arrives` in `tests/end_to_end/map_switch_test.py`.

**Cost.** None.
