# A node of a large cluster sends twice the messages that it did

Status: open. Found by a tester (a model) while testing 0.5.0.

Beyond 32 nodes, each heartbeat is followed by a call to another node for the view. That makes about 19 messages for each
node and second, where the first test allowed 11. It is the price of keeping [the leader's traffic](../teams.md#the-leaders-traffic)
in line with the cluster's size. No fix was tried: fetching less often would make views older in a failure.
The heartbeat's reply could carry all but the layout and the loads, so that only a new layout needs a call. But the loads would then
have to be 2 s old to meet the limit, and clients choose their homes by them.

`Placement.ANodeOfALargeClusterMakesOneCallForEachHeartbeat` is expected to fail.
