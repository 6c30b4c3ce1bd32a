# A wide departure waited for itself

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** One matrix hung for 30 s, and all other departures failed meanwhile.

**Cause.** It held its finished parts, the cache dropped them to make room, and the only queue then waited for their holder to end.

**Fix.** A call's parts are pinned while it gathers them. One that can never fit is refused before any work. No entry waits over a second for room.

**Tests.** `metric_memory_test`, and `MetricCacheTest.ACallDoesNotWaitForThePartsThatItHolds`.

**Cost.** The refusal is `resource_exhausted`, since a node with more memory could answer.
