# From a closed street, `avoid` led onto the avoided road

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** The driver could have turned round.

**Cause.** On the way off a closed road, an avoided one cost only its length.

**Fix.** It is a last resort, from feature level 2 on.

**Tests.** `Avoid.FromAClosedStreetTurningRoundIsShorterThanAnAvoidedRoad`.

**Cost.** None was seen.
