# A roll-back is refused for a closed road that its map has

Status: open. Found by a tester (a model) before 0.10.0 was released. It comes from [the guard on closed directions](parts-switch-reopens-divided-road.md).

**Seen.** A one-way bridge was closed on map A. B left it alone, and C made it two-way. The roll-back to B was refused, as B "lacks" the bridge. It works if the closure was set on B.

**Cause.** On C the closure covers both directions, and B has one. `closed_ways_lost` exempts only the map on which the closure was set.

**Fix.** None was tried.

**Way round.** `--force`, which the refusal offers.

**Test.** `OverrideOnNextMap.ARollBackLosesNoClosureThatItsMapHadInFull`, which is expected to fail.
