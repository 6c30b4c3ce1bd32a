# A point far off the roads froze a cut-off node

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A point 8.5 km from a town that the node lacked stopped its thread until the cut healed.

**Cause.** It asked for four blocks round a point, and placing read the whole radius. Moving a point off roads that a departure's slot closes read up to 10 km, and a call that went on under another map asked for nothing.

**Fix.** What is asked for follows the radius and the latitude. Before each job, a far point on a barred road asks for 10 km round it, and a call that changes its map asks again. All these waits have the call's deadline. A read that nobody asked for would still wait in the signal handler, which can neither throw nor give other bytes. [The thread that customizes metrics](parts-customizer-reads-unasked.md) made such reads too.

**Tests.** `Pager.HasAllThatAWideRadiusNeedsOnceItSaysSo`, and `map_parts_test`: `FarPoints`.

**Cost.** A far point with a radius over 1 km fetches at least 49 blocks, where it fetched 9. A point in a held region asks for nothing, and relies on the seven blocks round that, which are under 10 km from west to east.
