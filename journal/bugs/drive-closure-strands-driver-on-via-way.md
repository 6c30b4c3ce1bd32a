# A closure stranded a driver on a via way that has no other way in

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** The only lawful road after a one-way via way closed. `Route` and `Navigate` gave a driver on it `not_found`.

**Cause.** [Binding starts](exact-start-within-restriction-is-unbound.md) took the banned turn out of the map.

**Fix.** Such a road gets one more copy, its last, which keeps all the turns. No trip gets onto it but by starting there, which a driver does who is shut in and cannot back out to a junction.

**Test.** `PlacingBeforeAToll.AClosureOfTheOnlyLawfulWayLiftsTheBan`.

**Cost.** Maps must be built again, and have one more segment for each one that is bound so.
