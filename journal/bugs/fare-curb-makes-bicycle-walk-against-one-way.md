# `curb` made a bicycle walk against a one-way street

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** A door on the left of a one-way street took 19 s, and 434 s with `curb`. In Porto, 29 of 988 pickups went from ridden to walked.

**Cause.** Such a street has a walked segment the other way, so it counted as two-way.

**Fix.** Version 5 of placing ignores `curb` where [a direction is walked](mix-curb-sends-walker-round-the-block.md). It applies from feature level 2.

**Test.** `Kerbs.AStreetIsOneWayThoughABicycleCanBeWalkedBack`.

**Cost.** An archive's version is that of its placing, so it is now 5. With `curb`, hints from before the level rose are ignored.
