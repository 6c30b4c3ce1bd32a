# A point stays for whoever can reach it

**The problem.** Barriers say which roads are *cut off*, which means that no car from a main network can get there. Placing took that for no car at all, and dropped or moved such positions.
A list of exceptions gave some back: open ones, of a pickup that had moved by 1 m or more, but not of a stop. Three cases of testers fell between the exceptions.

**The rule,** from version 7 of placing on: placing never takes a position from an end or a stop, and the search decides who can get there. No turn leads from an open road into a closed one, so a position that is kept gives nobody a way that is barred.

- An end whose positions are all cut off gains those of the nearest open place.
- A stop that barriers touch is offered twice, at its own positions and where it would be moved. The trip makes as many stops as it can at their own.
- A driver who is put back to the junction behind a shut-in street keeps the position in that street.

**From a point to itself.** A start and an end are placed by different rules, and the formula needs them to share a position.

| Option | Verdict |
|---|---|
| Answer 0 for equal coordinates | The reply's positions would no longer give the time |
| Let a start keep every position | A car at the mouth of a closed street would drive through it |
| **Give the end one position of the start, if it has none** | Kept. It is needed where a car on a private road has turns only onto copies, which the test found at its seed 167, and on closed roads, where the car turns round or is put back to the junction behind. In that last case the end moves there too, so that `moved` names the place that is timed |

**What is left.** A driver who is cut off with a pickup is timed to its moved place if that is quicker than the pickup itself. A time is the least over the listed positions, so a matrix cannot prefer one of them.

`Pairs.*` holds these rules against Dijkstra's search on the points' own positions, in random towns with closures, gates, bollards, restrictions and timed rules.
