# A roll-back moved a vendor's rush hour

Status: fixed. Found by a tester (a model).

**Seen.** After a switch from Tokyo's time to UTC, a few probes and a roll-back, 08:05 took 102 s in place of 449 s, and 17:05 the reverse.

**Cause.** The fix of [lead-rebuilt-map-shifts-rush-hour](lead-rebuilt-map-shifts-rush-hour.md) decides by a week's sources at each switch. So the week was shifted on the way back, but not on the way out.

**Fix.** From level 2 on, a week with a vendor's keeps that of its probes alone too, and a switch moves only their part of each hour.
For a week that was mixed before, the vendor's former hours replace those that a roll-back has shifted.

**Tests.** `CarriedWeek.AnotherClockMovesTheProbesRushAndLeavesTheVendors`, `ARollBackLeavesAVendorsRushWhereItWasThoughProbesCameUnderAnotherClock`.

**Cost.** A region with both kinds stores two weeks, and adds each lesson to both. A week that 0.9.0 has mixed holds only the joint means, so that much of it moves whole.

Not shifting on the way back was rejected, as the probes' rush would then come at a wrong hour.
