# A speed for a street slowed the taxis' road beside it

Status: fixed, but the opposite mistake stays. Found by a tester (a model). It was in no release.

**Seen.** A street and a busway for taxis join the same two nodes. A row of 5 km/h for the street, in a speed file or a vendor's, also slowed taxis on the busway.

**Cause.** [The fix for closures by two nodes](override-nodes-miss-straight-path.md) added other profiles' straight ways for speeds too.

**Fix.** Only a closure adds them. A 0 that a later row for the same nodes replaces is left out, or such a way would stay closed, as a cycleway did.

**Tests.** `ProfileRoads.ASpeedForAStreetLeavesTheTaxisRoadThatJoinsTheSameNodes` and `ALaterRowForTheSameNodesUndoesAllOfAClosure`. `ARowReachesAShortcutBesideAStreetThatHasItsOwnRows` is expected to fail.

**Cost.** A file's closed pairs of nodes are held while it is read.

**What stays.** A speed that is meant for such a busway goes to the street instead. Name the busway by its way, with `override speed`.
