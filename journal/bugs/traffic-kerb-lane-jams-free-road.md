# A creeping kerb lane or side lane jammed the free road beside it

Status: partly fixed. Found by a tester (a model) while trying to break the fixes for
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

**Fix.** Cars that were passed once count towards a rank again, if two of their passers came within 80 s. A road is not
misplaced for 30 minutes after a probe has kept to its line.

**Tests.** `PlainJams.AShortKerbLaneThatCreepsLeavesItsRoadFree`, `PlainJams.AndSoDoesOneThatIsSeldomPassed` and
`PlainJams.AQueueInALongSideLaneLeavesItsRoadFree`.

**Left.** The second row, whose test is expected to fail. Its fixes are those of
[a real queue with a taxi in a bus lane](traffic-rare-passer-erases-queue.md), so no rule can answer both rightly. That fix
is kept, as the old bug was worse: it hid a delay that most probes had, and this one shows a delay that most probes have.

A lane of 60 m at 1 m/s with a passer every 40 s still adds 14 to 79 s, as before this fix. It was not traced.

A new owner does not know who kept to a road's line, so a side lane's queue can show until the next probe passes.

**No bug.** The tester also saw 58 s beside the side lane. Those taxis drove the whole road at 70% of free flow.

**Cost.** Four bytes of memory for each segment.
