# Old and new nodes gave two times under one snapshot

Status: fixed where 0.9.0 is right. Found by a developer (a model), who read the fixes of 0.10.0.

**Seen.** A trip that arrived just as a slot began took 5,162 s on a node of 0.9.0, and 674 s on a new one. Each was under way in the slot that it named.
So were the two versions of an isochrone's smaller area. A trail with one fix over 6 km away gave two times for 40% of drivers.

**Cause.** The fixes to [slots](metric-timed-trip-crosses-closure.md), [areas](call-small-isochrone-takes-later-slot.md) and [wild fixes](lead-wild-trail-fix-fails-matching.md) changed right answers too, at every feature level.

**Fix.** Below level 2, a trip or an area gets the slot that 0.9.0 gives it, if it is under way in that. `verify` has the same rule.
At every level a wild fix stays in its trail, as in 0.9.0, and only the search for roads at that fix is left out.

**Tests.** `release_0_9_test`: `SameSlots` and `SameWeights`. `RoadsNeeded.AreAllThatATrailWithWildFixesReads`.

**Cost.** Until level 2, such an arrival may need a third slot, and an area can depend on those that are asked with it.

## Measured

One node of each release shared a cluster on Porto's map, at free flow. There were 1,469 random drives, with a fix every 40 m and 6 m of error.

| Call | Answers that differed before | And after |
|---|---|---|
| A matrix from a driver with a trail | 0 | 0 |
| The same with one wild fix | 594, of which 9 by over 1 s | 59, none by over 1 s |
| `Navigate` with a trail | 0 | 0 |
| `Navigate` with none, under way | 23 | 23 |
| `Navigate` from the point at which the route was asked for | 78 | 78 |
| The length of a `Match` | 0 | 0 |
| Isochrones, of 293 | 0 | 0 |

## What still differs

To agree here, new nodes would have to keep a fault of 0.9.0. `SameSlots` has an expected failure for the first.

| Call | What 0.9.0 does |
|---|---|
| A trip or an area that does not reach the slot of 0.9.0 | It can cross a road that is closed throughout |
| A pair whose later slot moves one of its points | It is timed to a place that the reply does not list |
| An isochrone from cut-off streets | It takes only 16 of their ways out |
| A trail whose wild fix lies by a road, and is its first or follows another | It reads the roads there, and waits if they cannot be had. In all 59 above, the wild fix was one of the first two |
| `Navigate` | It [misses a closure after a stop](call-navigate-misses-closure-after-stop.md), [calls an open route closed](guard-navigate-calls-open-route-closed.md) or [rejects its own route](conn-navigate-rejects-own-route.md) |
| `Match`, which gives no time | It [bills a stray fix](user-match-bills-outlier-without-times.md), or loses the road across a long silence |

Not every difference in `Navigate` is a gain. One driver under way, with no heading or trail, got 531 s from the new node, where the old one and a matrix with the trail gave 328 s. That has not been traced.
