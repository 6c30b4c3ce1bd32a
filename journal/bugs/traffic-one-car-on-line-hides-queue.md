# One car on a road's line hid a queue beside it

Status: fixed. Found by a tester (a model) while trying to break [the fix for side lanes](traffic-kerb-lane-jams-free-road.md).
That fix caused it. Release 0.5.0 missed the queue with or without that car.

**Seen.** One car drove along a road's line. All later ones drove 32 m beside it, as on a diversion at road works, and queued for
271 s. Answers showed 7 to 14 s. Without the first car, or before the fix, they showed about 250 s.

**Cause.** `Spells::is_off_road` took a road to be where the map has it for 30 minutes after one car had kept to its line,
however many had driven beside it since.

**Fix.** `Lanes` keeps that only until the next car on the line is overdue: after three of the longest recent gap between such
cars, and at least 100 s. After one car alone that is 270 s.

**On the way.** The first form passed in replays and failed on a cluster. It dated a car by when its fixes arrived.

**Tests.** `PlainJams.AQueueOnADiversionBesideItsRoadShows`, `PlainJams.AndAlsoIfTheCarOnTheLineIsHeardLate`,
`PlainJams.AndSoonIfTheLineWasBusyUntilThen`, and `PlainJams.AQueueInALongSideLaneLeavesItsRoadFree` for the other side.

**Cost.** A side lane's queue shows on its road while a passer is overdue, as those are the fixes of a diversion. With one every
340 s it added up to 194 s for two minutes, once. Each segment takes four more bytes of memory.
