# `drain` let the only working query node be stopped

Status: fixed.

Found by a tester (a model) while cutting a query node from the ingest nodes.

**Seen.** Of two query nodes one was drained, and the other cut off but still answering. Draining that one too ended with 0 and
"holds no regions, and can be stopped".

**Cause.** The check that other nodes can take the regions was skipped for a silent node, as if it held none.

**Fix.** The check is made for a silent query node too. A first version made it for traffic nodes as well, and a second tester found
that the only one could then not be drained once it was dead.

**Test.** `Placement.RefusesToDrainTheLastQueryNodeThoughItIsSilent` and `Placement.DrainsTheLastTrafficNodeOnceItIsDown`.

**Cost.** A dead query node cannot be drained until the others have room for the whole map.
