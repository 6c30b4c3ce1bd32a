# A way's toll for trucks hid a booth for cars

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** `avoid` drove through a booth with `toll=yes`.

**Cause.** [Any toll tag on a way](refix-truck-gantry-is-car-toll.md) voided its booths. And beside `toll=no`, any vehicle's `toll:*=no` freed this one.

**Fix.** A booth that itself charges a vehicle counts, unless a way at it charges that vehicle, or frees it by name.

**A first fix fell short.** It took a way's `toll=yes` for a word on bicycles too, and missed the second cause. The case still failed 2 of its 5 rows.

**Tests.** `Tolls.ABoothThatChargesAVehicleCountsWhateverItsWaySaysOfOthers` and `Tolls.AVehicleThatABridgeFreesPaysNothingAtItsBooth`.

**Cost.** None was seen.
