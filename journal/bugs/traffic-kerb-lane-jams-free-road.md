# A creeping kerb lane or side lane jammed the free road beside it

Status: open. Found by a tester (a model) while trying to break the fixes for
[rare passers](traffic-rare-passer-erases-queue.md) and [misplaced roads](traffic-road-beside-its-line.md), which caused it.
No release had it.

**How it showed.** Probes drove through at full speed while others crept beside the road.

| Lane | A passer every | False delay |
|---|---|---|
| 60 m, at the kerb | 60 s | 82 to 94 s |
| 100 m, at the kerb | 90 s | 143 to 165 s |
| 300 m, unmapped and 30 m from the road | 120 s | 180 s |

**Cause.** In a short lane each car is passed only once, and that no longer counted for a car that moved at over 0.4 m/s,
however often passers came. And 200 m of driving beside the line made a road misplaced, though others drove on the line.

**Tests.** `PlainJams.AShortKerbLaneThatCreepsLeavesItsRoadFree`, `PlainJams.AndSoDoesOneThatIsSeldomPassed` and
`PlainJams.AQueueInALongSideLaneLeavesItsRoadFree`.
