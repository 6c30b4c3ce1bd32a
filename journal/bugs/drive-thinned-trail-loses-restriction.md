# A trail did not bind a driver who had waited on a via way

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** After 24 s at a light, a car with a minute's trail was sent through the banned turn.

**Cause.** The trail was thinned as for placing, which can leave out its oldest third.

**Fix.** To tell how a car came, one fix in 2.5 s is kept, for 90 s.

**Test.** `PlacingOnAViaWay.TheOldestFixesOfATrailBindADriverWhoWaits`.

**Cost.** On a via way, up to 37 fixes are matched in place of 10. That was not timed.
