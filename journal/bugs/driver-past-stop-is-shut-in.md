# A driver just past a stop in the mouth of a shut-in street had no route

Status: fixed. Found by a tester (a model). It was in no release.

**Seen.** A driver was 20 m into a one-way street whose far end was closed, and the drop-off 10 m into it. `Matrix` gave no time and `Route` gave `not_found`. With a `speed` of 9, both gave 217 s.

**Cause.** `start_at_stop` replaced the whole start with the position at the stop, and so dropped those at the junction behind, which barriers had given the driver.

**Fix.** That of [the driver just short of a stop](driver-before-stop-is-turned-round.md) mends this too, as it keeps each position that is not past the stop.

**Test.** `Pairs.TheAllowancePastAStopCostsNoTripMoreThanTheWayFromThatStop` demands on random towns that the allowance makes no trip impossible. It was meant to demand that none gets slower either, which [does not hold](allowance-past-stop-adds-way-from-stop.md).

**Cost.** None beyond that of the other fix.
