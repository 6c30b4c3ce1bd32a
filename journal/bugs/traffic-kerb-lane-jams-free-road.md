# A creeping kerb lane or side lane jammed the free road beside it

Status: fixed. The fix below was [deleted](../real-trips.md#which-rules-stay), and a kerb lane then added up to 238 s and a side lane 195 s.
[Two bytes of a gate](../real-trips.md#kerb-and-side-lanes) now do its work. The rest of this entry is of 0.8.0.

Found by a tester (a model) while trying to break the fixes for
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
misplaced [while probes keep to its line](traffic-one-car-on-line-hides-queue.md).

A lane of 60 m at 1 m/s with a passer every 40 s still added up to 230 s. Its cars left before a second passer came, and the fact
that they had been passed left with them. `Lanes` now keeps that for the segment. After three such passers, each within 80 s of the
one before, there is no jam while they keep coming. The lane then adds at most 44 s, as part of the ordinary speed.

**Tests.** `PlainJams.AShortKerbLaneThatCreepsLeavesItsRoadFree`, `PlainJams.AndSoDoesOneWhoseCarsSoonLeave`,
`PlainJams.AQueueInALongSideLaneLeavesItsRoadFree`, and `PlainJams.AQueueShowsOnceItsFreeLaneHasClosed` for the other side.

**Impossible.** The second row. Its fixes are those of [a real queue with a taxi in a bus lane](traffic-rare-passer-erases-queue.md).
`Twins.ACreepThatIsSeldomPassedIsAQueueAndNotAKerbLane` builds both worlds. The jam is the safer answer, as most probes do lose that
time. `PlainJams.AndSoDoesOneThatIsSeldomPassed` is expected to fail. Passers that come at random leave such gaps now and then.

**Left.** A new owner does not know who kept to a road's line, so a side lane's queue can show until the next probe passes.
`PlainJams.AndDoesSoForANewOwner` is expected to fail.

**Failed attempt.** The seal had when a line was last driven, and how often, wherever cars were held up beside it. That hid more real queues, so it was undone.
These are wrong answers in the five minutes after a change of owner, on 300 random streets of each kind with untuned seeds.

| World | Steady owner | New owner | With the attempt |
|---|---|---|---|
| A side lane jams its free road | 15.2% | 20.6% | 15.8% |
| A new queue on a diversion is missed | 39.1% | 37.8% | 42.2% |
| A new queue on the road is missed, beside a side lane's | 19.3% | 14.7% | 16.4% |

**No bug.** The tester also saw 58 s beside the side lane. Those taxis drove the whole road at 70% of free flow.

**Cost.** Four bytes of memory for each segment.

**Verdict.** A lane that is seldom passed is proved impossible from fixes alone. The side lane after a takeover was tried, and that failed.
