# A toll was listed for the free road before a booth

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** A trip that ended 2.2 km before the booth had a toll, and `avoid` moved its end.

**Cause.** The whole segment before a booth was flagged.

**Fix.** A booth on a way that has toll tags adds nothing to those. At any other, the road is cut at the nodes beside it.

**Tests.** `Tolls.TheRoadToABoothIsFreeUpToItsLastNode`. `tolled` in that file now finds its segments whether or not the road is cut.

**Cost.** Each lone booth adds up to three junctions. The road from the last node before it still counts.
