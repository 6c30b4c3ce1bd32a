# A drain during a roll-back erased the week

Status: fixed. Found by a tester (a model).

**Seen.** 21 of 49 streets went from 8 km/h to free flow.

**Cause.** As in [parts-new-owner-in-switch-loses-week](parts-new-owner-in-switch-loses-week.md).

**Fix.** The same.

**Test.** `WeekInSwitch.ItOutlastsANewOwnerOfTheNextMap`.

**Cost.** None more.
