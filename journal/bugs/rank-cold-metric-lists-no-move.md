# A node that lacked a metric did not move a pickup

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A matrix with `avoid` and no driver on the map left its pickup on a toll road, until another call had made the node compute that metric.

**Cause.** A call asked for the regions that its searches had come to. With no pairs there were none, so its points were placed under no barriers.

**Fix.** If any profile of a matrix has no time at all, or a route is not found, the call also asks for the regions of its points, and runs again if it lacked one. Only such calls cost more: they place their points twice, and may wait for the metric.

**Tests.** `test_a_call_with_no_pairs_places_its_points_as_a_warm_node_does` in `many_metrics_test.py`.
