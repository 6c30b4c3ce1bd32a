# One car on a road's line hides a queue beside it

Status: open. Found by a tester (a model) while trying to break [the fix for side lanes](traffic-kerb-lane-jams-free-road.md).
That fix caused it. Release 0.5.0 missed the queue with or without that car.

**Seen.** One car drove along a road's line. All later ones drove 32 m beside it, as on a diversion at road works, and queued for
271 s. Answers showed 7 to 14 s. Without the first car, or before the fix, they showed about 250 s.

**Cause.** `Spells::is_off_road` takes a road to be where the map has it for 30 minutes after one car has kept to its line,
however many have driven beside it since.

**Test.** `PlainJams.AQueueOnADiversionBesideItsRoadShows` is expected to fail.
