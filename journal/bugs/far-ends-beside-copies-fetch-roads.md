# Trips to a far junction beside copies waited for its roads

Status: fixed in 0.11.1, and in no release. Found by the run at full size.

**Seen.** With 120 M segments on nine query nodes and no fault, 79 of 14 million single trips and routes failed in 300 s with "this node has not yet got the part of the map that the call needs". Fewer failed as time went on, and more while nodes fetched further regions. 0.11.0 gave that error once.

**Cause.** A replica places a far end, and its hint stands in for the roads. Since [an end shares a position with the start at its point](../points-stay.md), an end at a junction that leads onto copies also needs that start. So its hint was not enough, and the node fetched all the roads round it, about 9 MB, within a deadline of 300 ms.

**Fix.** The replica's reply is a matrix from the point to itself, so it has the start's hint too. The end's hint now carries that within the process. Each job checks it under its own barriers: if none touches either, and the two share a position, the end stays as it is and no road is read.

**Measured.** `bench/split_map --others` ran on 6 M segments for 80 s, once each, with a count of the far ends whose hint was not enough. That fell from 43 to 0. No call failed in either run, even with 15 ms added to each fetch, as those nodes had nearly all the pages already.

**Tests.** `FarPoints.ATripToAJunctionBesideCopiesNeedsNoneOfItsRoads` cuts a node off from pages, and gives that error without the fix. `StartHints.*` holds replies against those without hints. It was run once on 300 towns, with 300,000 addresses.

**Cost.** An end with a hint takes one more check. A far one has a second hint read.

**Wrong guesses.** The memory of held blocks, the division of `Place` and the waking of workers were suspected, as they were newer. Logging why each far point needed its roads showed the cause.

**What is left.** A node still fetches the roads round a far point that barriers touch, a far waypoint beside copies, a far driver close to its stop, and a point far from any road. Such a call fails if they do not come in time.
