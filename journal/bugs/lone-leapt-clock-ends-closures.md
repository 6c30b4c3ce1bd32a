# One leapt boot clock ends every closure, if no peer can correct it

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** An ingest node's boot clock leapt two hours while one peer restarted and the other was paused. A closure of an hour was gone for good. So it was in a cluster of one ingest node.

**Cause.** With no peer that knew the run, the node's own time was the earliest, and so it became sure of it. Overrides had just been made to [last by the cluster's time](../override-lifetimes.md).

**Fix.** After a gap in its ticks, a node that no peer can correct asks its calendar. If that has not moved as far, it gives the run up and begins a new one, as after a restart.

**Test.** `BootClocks.OfOneNodeMayLeapWhileNoPeerKnowsTheTime` and `BootClocks.OfTheOnlyNodeMayLeap`.

**Cost and wrong turns.** A lone ingest node now also refuses pushes from a pause until its next tick. A pause in which the calendar steps back counts as an outage. My first version stayed unsure after giving the run up, and so gave up each new run too. The tester once saw an old node's leap end a closure in an upgrade, which was not traced.
