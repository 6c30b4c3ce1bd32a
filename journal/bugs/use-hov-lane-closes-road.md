# A motorway with one carpool lane was closed to through traffic

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** `hov=designated` with `hov:lanes=designated|yes|yes` sent trips round.

**Cause.** `lane_access` took `hov=designated` alone.

**Fix.** `hov:lanes` decides where it is given, and `motor_vehicle=yes` or `motorcar=yes` opens the road.

**Tests.** `Ways.ALaneForEverybodyBesideACarpoolLaneCarriesThroughTraffic`.

**Cost.** Maps must be built again.
