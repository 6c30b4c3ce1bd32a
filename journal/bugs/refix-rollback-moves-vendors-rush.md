# A roll-back moved a vendor's rush hour

Status: fixed. Found by a tester (a model).

**Seen.** After a switch from Tokyo's time to UTC, a few probes and a roll-back, 08:05 took 102 s in place of 449 s, and 17:05 the reverse.

**Cause.** The fix of [lead-rebuilt-map-shifts-rush-hour](lead-rebuilt-map-shifts-rush-hour.md) decides by a week's sources at each switch. So the week was shifted on the way back, but not on the way out.

**Fix.** Where the former week was from vendors alone, its hours replace those that a roll-back has shifted.

**Test.** `CarriedWeek.ARollBackLeavesAVendorsRushWhereItWasThoughProbesCameUnderAnotherClock`.

**Cost.** Those flows lose the hours that they learned under the other clock. Their roads' means stay. A switch to a third map has no former week, and still moves a week of both kinds whole.

Not shifting on the way back was rejected, as the probes' rush would then come at a wrong hour.
