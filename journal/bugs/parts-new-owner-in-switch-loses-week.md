# A change of owner in a switch erased the week

Status: fixed. Found by a tester (a model).

**Seen.** A traffic node was killed during a switch. A departure of 908 s in its region then took 296 s.

**Cause.** The new owner started from the last one's offer, which is not blank, and so took the new map for the one to inherit from. The next request was blank again.

**Fix.** As in [parts-quick-rollback-loses-week](parts-quick-rollback-loses-week.md). Until the switch, the week always comes from the served map, and never from an offer.

**Test.** `WeekInSwitch.ItOutlastsANewOwnerOfTheNextMap`.

**Cost.** A new owner carries the week over again.
