# A roll-back is refused for a closed road that its map has

Status: fixed. Found by a tester (a model) before 0.10.0 was released. It comes from [the guard on closed directions](parts-switch-reopens-divided-road.md).

**Seen.** A one-way bridge was closed on map A. B left it alone, and C made it two-way. The roll-back to B was refused, as B "lacks" the bridge. It works if the closure was set on B.

**Cause.** On C the closure covers both directions, and B has one. `closed_ways_lost` exempts only the map on which the closure was set.

**Fix.** A closure notes which directions each profile lacked when it was set. On the way back to the previous map, those are no loss.

**Rejected.** Exempting every roll-back would reopen a road that a forced switch had lost and a later map restored. Exempting those directions in every switch
would reopen one that was closed on C and is drawn as a way of its own on D.

**Test.** `OverrideOnNextMap.ARollBackLosesNoClosureThatItsMapHadInFull`.

**Cost.** `OverrideRoads` has a new field, of up to two bytes for each closed road. A closure that 0.9.0 set lacks it, and so still needs `--force` here.
