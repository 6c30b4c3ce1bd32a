# A blank ingest node that was no member held up `map stage`

Status: fixed. Found by a tester (a model) while testing 0.5.0.

It hears of no snapshot, so it never fetched the map, and the command waited until its timeout. Neither the command nor the
leader now waits for an ingest node that knows no snapshot. It gets the map when it joins.

Test: `test_a_blank_ingest_node_that_is_no_member_holds_up_no_staging` in `stray_nodes_test.py`.
