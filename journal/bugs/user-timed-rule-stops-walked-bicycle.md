# A timed rule stopped a walked bicycle

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A pedestrian street in which cycling is allowed at night was shut by day: 609 s for 260 s.

**Cause.** Walking was tried only where riding is never allowed, as a segment has one free flow.

**Fix.** A new kind of timed rule has a segment walked. Seals and slots give it at most 4 km/h while that holds. A second, parallel segment was rejected: points and probes would be placed on either. The rule is written as its own exception, which 0.9.0 takes for one that never holds, so the map's version stays.

**Tests.** `Profiles.ABicycleIsWalkedInTheHoursWhenItMayNotBeRidden` and `walked_hours_test.py`.
`Steps.ACyclistIsToldToWalkInTheHoursWhenAStreetMayNotBeRidden` shows that a step there says `pushing bike` while it takes a walker's time.

**Cost.** Maps must be built again. Below level 2, such a map's street is ridden at all hours. If an override slows it to 4 km/h at other hours, its step says `pushing bike` too. A way that has hours for walkers too is closed whenever it may not be ridden.
