# A drop-off in a long dead end is driven to its far end

Status: open. Found by a tester (a model) on 0.11.0.

**Seen.** With a `via` 60 m into a dead end of 1.5 km, a driver gets 562 s. A turn in the road would make that about 162 s.

**Cause.** A car leaves a `via` as it has arrived, and the graph has turns only at the ends of segments.

**A fix** would offer a turn at the stop, at the usual cost of turning round. That changes what `continueStraight` means, and a leg's time would no longer be that of its path. It has not been tried.

**Tests.** `Pairs.ADropOffInALongDeadEndShouldCostOneTurnInTheRoad` is expected to fail.
