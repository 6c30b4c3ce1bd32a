# A reset for the cars' loss dropped what motorbikes had learned

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** Only the cars' hours were lost. After a reset and the cars' file, motorbikes had the cars' 2.97 times free flow in place of their own 2.0, unmarked.

**Cause.** A reset emptied every marked week, also one that only borrowed the damage. By reading, taxis lost their own lanes likewise.

**Fix.** Such a week drops only the loan. It keeps the roads that cars do not share, and the motorbikes' probes.
Leaving it alone was rejected unbuilt: a later loan replaces only the roads that it has, so the cars' other remains would stay, unmarked.

**Tests.** `WeekReset.ForTheCarsLossTakesOnlyTheLoanFromMotorbikes`, `KeepsARoadThatCarsDoNotShare`. `LostWeek` caught a first form that still named the old hours' blobs.

**Cost.** On shared roads, what vendors and taxis taught goes with the cars' week. A week with a loss of its own is still emptied, with both its sides.
