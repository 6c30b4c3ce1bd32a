# The way off an avoided road crossed a closed bridge

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With `avoid: toll`, 115 s in place of 551 s.

**Cause.** The planner could not tell avoided roads from closed ones, and took the shortest way over both.

**Fix.** From a road that is only avoided, no step leads onto a closed one or against a timed rule. Snapshots of feature level 1 keep their turns.

**Tests.** `Avoid.TheWayOffEntersNoClosedRoad`.

**Cost.** A driver whose every exit is closed now has no route, as without `avoid`.
