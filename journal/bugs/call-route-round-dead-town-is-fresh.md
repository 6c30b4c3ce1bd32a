# A route round a dead town's jam was fresh

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** `Route` gave the detour unmarked, while the matrix of that pair was degraded.

**Cause.** A route counted only the places on its line.

**Fix.** Matrices, routes and `Navigate` get the places within reach from `append_oldest_in_reach`.

**Tests.** `Engine.EveryCallIsDegradedByADeadTownThatItsTripGoesRound`.

**Cost.** A route is also degraded by a dead town that it would have passed by anyway.
