# A speed for a street slowed the taxis' road beside it

Status: fixed, but the opposite mistake stays. Found by a tester (a model). It was in no release.

**Seen.** A street and a busway for taxis join the same two nodes. A row of 5 km/h for the street, in a speed file or a vendor's, also slowed taxis on the busway.

**Cause.** [The fix for closures by two nodes](override-nodes-miss-straight-path.md) added other profiles' straight ways for speeds too.

**Fix.** Only a closure adds them. A 0 that a later row for the same nodes replaces is left out, or such a way would stay closed, as a cycleway did.

**Tests.** `ProfileRoads.ASpeedForAStreetLeavesTheTaxisRoadThatJoinsTheSameNodes` and `ALaterRowForTheSameNodesUndoesAllOfAClosure`. `ARowReachesAShortcutBesideAStreetThatHasItsOwnRows` is expected to fail.

**Cost.** A file's closed pairs of nodes are held while it is read.

**What stays.** A speed that is meant for such a busway goes to the street instead. Name the busway by its way, with `override speed`.

**Settled.** A row now goes to the straight way alone if the file has shorter rows for the street, and shorter rows win over longer ones in any order.
`ProfileRoads.AStreetWithItsOwnRowsGetsTheirSpeedWhateverElseTheFileHasAndInAnyOrder` draws such files. A lone row for the two nodes is the same text whether it means the street or the busway,
so that case cannot be mended: it goes to the street, and `override speed --way` names the busway. Skipping every long row of a street that has a short one was the first plan, but a file with one row for
a street and one for a slow part of it would have lost the first.
