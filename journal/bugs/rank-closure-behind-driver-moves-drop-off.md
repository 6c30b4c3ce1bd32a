# A closure behind a driver moved the drop-off ahead

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A driver in a one-way street whose entrance had closed was sent past a drop-off 300 m ahead and round the town: 1,127 s for 524 s. In a dead end the driver got no time at all.

**Cause.** `shut_in_waypoint` offered a stop's own place only if cars from the main network could get there.

**Fix.** It now offers all of the stop's own positions whenever a barrier touches any, and the search prefers them if the trip can get there and go on. See [A point stays for whoever can reach it](../points-stay.md). Only stops that barriers touch cost more, by one further set of legs.

**Tests.** `Pairs.AStopStaysForEveryDriverWhoCanGetToItAndGoOn`.
