# Several map switches in a row fill the ingest nodes' disks

Status: fixed for the disk. The case passed with one query node, and [ran out of memory](../ending-a-switch.md#runs) in its third move with its own three. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** An eighth of a cluster, with an eighth of the documented disk, switched to a map with 2% of its ways changed, rolled back, and did so again. The moves took 35, 56, 55 and 74 s. In the third or fourth, all three disks fell under 512 MiB free, and every push and override was refused for 8 to 20 s. A fifth refused them for 85 s. No first or second move did. [An earlier fix](stress-switch-outgrows-sizing.md) had dealt with the disk.

**Cause.** In a switch, `Sealer::keeping_for` makes every seal of the served map a checkpoint, and `Blobs::trim` keeps each for 60 s however full the disk is. A checkpoint lists all known drivers. `CarryOver::add` gives a region all the drivers of every old region that shares a road with it, so each move spreads them further. That growth is inferred from the code and a profile. Overrides are refused by the same reserve as probes.

**Fix.** [The end of a switch](../ending-a-switch.md) has the design and the runs.

1. The served map's regions make a checkpoint in the switch's first round and then every 30 s, all in the same round.
2. A region takes all the drivers only of an old region that is mostly the same. Of a neighbour's, those who were sending are *strangers*: they are in no seal until they are heard, and are forgotten at the first sweep.
3. Until the switch is due, a region of the next map that has caught up is sealed in every third round only. Each of those seals stores its whole speeds.

**Tests.** `MapSwitch.WhileItWaitsTheServedMapMakesNoMoreCheckpointsThanUsualAndAllAtOnce`, and `ManySwitches.SpreadNoDriverFurtherThanTheFirstRoundTripDoes`. In the latter, five drivers were listed 13 times, and are now listed 5 times.

**Cost.** A region of the next map that starts late inherits a checkpoint of up to 30 s, and replays that much more. If a driver has left the few roads that changed region, and its old fixes on those are sent again over two minutes later, they count twice.

**Left.** Overrides are still refused by the same reserve as probes, if something else fills the disk. Strangers take memory for two minutes.
