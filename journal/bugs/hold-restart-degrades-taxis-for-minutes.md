# After a restart of all nodes, taxis and motorbikes were degraded for minutes where cars were fresh

Status: fixed. Found by a tester (a model), in [a fix](refix-restart-drops-motorbikes-own-speeds.md) that was never released.

**Seen.** Four taxis and four motorbikes had left a town shortly before a power cut. Their answers stayed degraded, though cars went on reporting.

**Cause.** A place had no age while its own side's was unknown, even if none of that side's speeds was used.

**Fix.** The own side's speeds of unknown age are left out of a place, unless that changes some road's speed by over a quarter. Only then has the place no age.

**Failed attempt.** Marking wherever they have any say left motorbikes degraded on and off, as they have one on each road that two cars have not just driven.

**Rejected on paper.** Always dropping them would bring back the earlier bug.

**Test.** `Borrowing.SpeedsOfUnknownAgeThatAreNotUsedLeaveThePlaceFresh`.

**Cost.** The mark stays, for up to ten minutes, where they do differ that much, as in a jam of motorbikes alone.
