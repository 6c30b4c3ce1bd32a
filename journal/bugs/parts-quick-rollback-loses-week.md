# A prompt roll-back erased the week

Status: fixed. Found by a tester (a model).

**Seen.** After a roll-back within one period of the new map's first snapshot, a departure of 909 s took 297 s, for good.

**Cause.** An owner chose the map to inherit from once, when it started. The old map's owners were still there, and read the new map's weeks against their own map. They only warned, and the switch took their seals.

**Fix.** Each request says which map its inheritance is of, and the keeper goes by that. A week names its map, and is read against no other. A switch [waits for the week](../week-in-switch.md).

**Test.** `WeekInSwitch.ItOutlastsARollBackAtTheNewMapsFirstSnapshot`, `CarriedWeek.ItIsReadAgainstNoOtherMapOrRegion`.

**Cost.** 18 bytes in a seal, which 0.9.0 ignores.
