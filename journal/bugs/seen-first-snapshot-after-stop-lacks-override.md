# The first snapshot after a stop lacks the override that was rescued

Status: open. Found by a tester (a model), in a fix that was never released.

**Seen.** An old disk had [stopped the store](plain-cp-over-own-files.md). When the peer with the override returned, a new snapshot served for about 2 s without it, in 3 of 3 runs. The cluster had no probes, so its answers were degraded anyway.

**Cause.** By reading: `MissingSnapshots::lacks_order` ends the stop before the rescued order is stored again.

**Tried.** Nothing yet.

**Test.** None.
