# A gantry for trucks counted for cars

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** Cars that avoided tolls took 296 s for 56 s.

**Cause.** A gantry charged every motor vehicle unless it said `toll=no`.

**Fix.** If it or its way names who pays, nobody else does. A vehicle's own `no` always counts.

**Tests.** `Tolls.ABoothForOtherVehiclesCountsForNothing`.

**Cost.** None was seen.
