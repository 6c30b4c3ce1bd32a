# Routes that should avoid tolls passed booths

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** In Porto, 311 of 1,500 such routes passed one.

**Cause.** Only a way's plain `toll` keys were read.

**Fix.** A segment has a toll if a booth or gantry lies ahead on it, or if `toll:conditional` charges the vehicle at any hour.

**Tests.** `Tolls.ABoothOrGantryCountsUnlessItIsFree`, `Tolls.OneAtSomeHoursCountsIfItIsForTheVehicle`.

**Cost.** Maps must be built again. A timed toll is also avoided and listed outside its hours.
