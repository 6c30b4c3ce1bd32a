# Several map switches in a row fill the ingest nodes' disks

Status: open. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** An eighth of a cluster, with an eighth of the documented disk, switched to a map with 2% of its ways changed, rolled back, and did so again. The moves took 35, 56, 55 and 74 s. In the third or fourth, all three disks fell under 512 MiB free, and every push and override was refused for 8 to 20 s. A fifth refused them for 85 s. No first or second move did. [An earlier fix](stress-switch-outgrows-sizing.md) had dealt with the disk.

**Likely cause.** In a switch, `Sealer::keeping_for` makes every seal of the served map a checkpoint, and `Blobs::trim` keeps each for 60 s however full the disk is. A checkpoint lists all known drivers. `CarryOver::add` gives a region all the drivers of every old region that shares a road with it, so each move spreads them further. That growth is inferred from the code and a profile. Overrides are refused by the same reserve as probes.

**Why it stays.** No fix was tried.

**Test.** `ManySwitches.SpreadNoDriverFurtherThanTheFirstRoundTripDoes` is expected to fail. Five drivers, each of its own region, are listed 11 times after one switch and roll-back, and 13 times after two or three. That shows the spread on a small map. No test shows the full disk.
