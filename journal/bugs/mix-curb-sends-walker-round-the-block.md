# `curb` still sent a bicycle round the block

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** On a street that is one-way at times, 21 s became 1,314 s. Footways had it too.

**Cause.** [The fix](fare-curb-makes-bicycle-walk-against-one-way.md) asked that exactly one direction is always walked.

**Fix.** `curb` is ignored if either ever is.

**Test.** `Kerbs.AStreetIsOneWayThoughABicycleCanBeWalkedBack`.

**Cost.** On such a street it is ignored outside those hours too.
