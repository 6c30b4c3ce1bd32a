# Steady changes of overrides keep every snapshot out of service

Status: fixed. Found by a tester (a model). It came with the witnesses of orders (c5221e61), so no release has it.

**Seen.** With syncs of 150 ms, six query nodes and ten changes a second, no snapshot came into service until 55 s after the changes had ended.

**Cause.** The store looked for each order that a query node named with a poll of its own, which waits for a sync. A switch needed that queue to be empty.

**Fix.** One poll serves all that wait. A switch waits only for orders from before its snapshot, of which there are only so many, and for every named snapshot.
Later orders are still looked for, and stop the store if they are missing. In the same case, an override now shows after 9.7 s, against 6.7 s with no other changes.

**Weighed and left.** One poll for all would not do alone, as more orders are named during it. Trusting the node's own log would miss a gap that only its peers know of.

**Test.** `SteadyOrders.HoldUpNoSwitchOnSlowDisks`.

**Cost.** A switch to the last snapshot before a lost order may begin before the store stops. `CheckReceipt` still calls a batch lost only while no order waits, and is `unavailable` until then.
