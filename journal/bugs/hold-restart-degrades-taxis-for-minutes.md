# After a restart of all nodes, taxis and motorbikes were degraded for minutes where cars were fresh

Status: fixed. Found by a tester (a model), in [a fix](refix-restart-drops-motorbikes-own-speeds.md) that was never released.

**Seen.** Four taxis and four motorbikes had left a town shortly before a power cut. Their answers stayed degraded, though cars went on reporting.

**Cause.** A place had no age while its own side's was unknown, even if none of that side's speeds was used.

**Fix.** The own side leaves a place without an age only if its evidence has a say on some road there.

**Rejected on paper.** Dropping that evidence would bring back the earlier bug.

**Test.** `Borrowing.SpeedsOfUnknownAgeThatAreNotUsedLeaveThePlaceFresh`.

**Cost.** The mark stays, for up to ten minutes, where speeds from before the restart are used: in taxis' own lanes, in motorbikes' own jams, and on roads that motorbikes have driven and no car has.
