# A pair has its own slot

**The problem.** A reply had one place for each point, but a matrix can use several slots, whose closures differ. So a pair kept its first slot if the later one moved one of its points, unless all pairs took the later one.
That made a pair depend on the rest of its call. It also missed drivers whom a closure turns round, since those are not listed as moved.

| Option | Verdict |
|---|---|
| Keep the first slot whenever the later one places a point otherwise, also alone and in `Route` | It needs no field, but sends a car over a bridge that has closed by then: 683 s for a trip that has no route |
| Time the later slot from the first slot's positions | A pickup in a street that has closed gets no time, and a pair would differ from its `Route` |
| **Give each pair its own slot, and list the places that are used** | Kept |

`SlotPlaces` gives a point the placement of the earliest slot that its pairs use. In a matching call each driver has one pair, so its placement is simply the one that was used. Only a point whose pairs use slots that place it differently has `others`.
`moved` and `offRoad` list each such place once. They name no slot, as they have never said for which drivers a point is moved.
The random test found one more thing that hung on the rest of a call: a point in `via` was listed as moved only if it was on the way to the first target. It is now listed if it is for any.

**Cost.** `Placement` has two more fields. A matrix that waits for a later slot holds two more bytes a pair, and each slot's lists. Calls of one slot are as before. Snapshots from before version 7 of placing keep the old rule, so that old and new nodes agree.
