# A redrawn road got its square's slowness twice

Status: fixed. Found by a tester (a model).

**Seen.** A main road of 600 s took 1,200 s once it was redrawn.

**Cause.** A flow's hours are read as multiples of its roads' mean pace. They were carried whole, whichever roads came along.

**Fix.** They are scaled by the mean of the roads that carry over, and dropped if none does. A flow that loses only some roads had the same fault.

**Test.** `CarriedWeek.ARoadKeepsItsPaceWhenASlowerNeighbourIsGone`.

**Cost.** One more pass over each old region's roads.
