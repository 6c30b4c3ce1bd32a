# A way's toll for trucks hid a booth for cars

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** `avoid` drove through a booth with `toll=yes`.

**Cause.** [Any toll tag on a way](refix-truck-gantry-is-car-toll.md) voided its booths.

**Fix.** A toll for other vehicles voids only booths that do not themselves charge this one.

**Tests.** `Tolls.ABoothThatChargesCarsCountsOnAWayThatChargesTrucks`.

**Cost.** None was seen.
