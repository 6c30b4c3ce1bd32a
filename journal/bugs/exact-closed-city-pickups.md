# Pickups in a closed city held a query thread past the deadline

Status: fixed. Found by a tester (a model) while testing 0.5.0.

With Porto closed, each target cost 10 ms, and a matrix of 10,000 had no answer in 45 s. `nearest_open` looked at every
piece of road within 10 km for each.

Each thread now remembers which tiles have no open road, until the barriers change, and skips those and whole blocks of
them. The place is the same as before. The matrix takes 0.4 s.

Cost: 128 bytes a thread for each block of 1.5 km that a search has entered. After any change of the barriers, a
thread's first pickup in a closed district pays for one pass over the roads within 10 km.

Tests: `RandomPlacing.PickupsInAClosedCityCostOnePassOverItsRoads` and
`RandomPlacing.APickupIsMovedToTheNearestOpenRoadAsClosuresChange`.
