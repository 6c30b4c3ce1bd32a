# A rush that stayed away made later departures beat free flow

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** 131 s against 152 s at free flow.

**Cause.** Today's gain was kept as a share of the whole time, with no floor.

**Fix.** From feature level 2 on, a slot is no faster than the fastest of free flow, its week and today's speed.

**Tests.** `WeekAtLevelTwo.ARushThatStaysAwayMakesNoLaterSlotFasterThanFreeFlow`.

**Cost.** None known. Accuracy on real trips was not measured again.
