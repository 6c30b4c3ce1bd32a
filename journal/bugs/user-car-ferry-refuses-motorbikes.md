# A car ferry that took walkers refused motorbikes

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With `motorcar=yes` and `foot=yes`, a motorbike had no route.

**Cause.** `foot=yes` made it a walkers' ferry, and `motorcar` is none of the motorbike's keys.

**Fix.** A ferry that takes cars is no walkers' ferry.

**Tests.** `Profiles.EachHasItsOwnRoads`.

**Cost.** Maps must be built again.
