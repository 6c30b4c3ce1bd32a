# A roll-back erased the probes' side of a week

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** Motorbikes' probes were imported on a new map. After a roll-back their 128 s became the cars' 447 s.

**Cause.** `restore_week` cut what came back to the size of the former side, which had no roads.

**Fix.** The former side grows instead.

**Test.** `MixedWeek.ItsSidesStayApartThroughASwitchAndARollBack`.

**Cost.** None.
