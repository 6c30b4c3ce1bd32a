# A waypoint let a route drive through a closure

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A route with a waypoint on a closed bridge took 89 s, where the only open way takes 1,927 s. The waypoint was placed
twice: its arrival was moved to the closure's edge, and its departure stayed inside.

A waypoint is now placed once, as a target. `map::halts_at` groups its positions by where a car can get to from each,
and `RouteJob` takes the fastest choice over the whole route. That also stops a waypoint from taking a car past a
bollard, or over a closed road of under 6 m.

The first fix still let 41 of about 100,000 routes into a closure, on Porto and Malta with 1% of the roads closed. Their
waypoint lay in a zone that could be entered, but left only by a closed road. Such a waypoint is now moved too, and the
count is 0.

Cost: a leg no longer always equals its pair in a matrix. With nothing closed, 56 of 20,000 random routes with one
waypoint on Porto, and 35 on Malta, differ from the sum of their pairs. A waypoint at a junction with one-way roads
takes several searches a leg.

## The version of placing

All the fixes to placing share one new version, 3. The manifest's version, now 4, says which one a snapshot's answers
use, and query nodes follow it, so an old snapshot places its points as it did. An archive's file has its snapshot's
version of placing, and a load record is of version 3. `verify` checks records of versions 1 and 2 by their own rules.
A waypoint's next leg starts where the last has ended under any snapshot.

A cluster of 0.5.0 answered 1,500 routes on Porto with 60 boxes closed, 579 of them with a moved point. All still verify.
`explain` gave the same time for 120 trips, from an archive by 0.5.0 and from one by this code.

Of 20,000 trips between random places on the roads, with nothing closed, these changed from version 2 to 3. None lost
its route.

| Map | Source with a heading | Of those, by over 30 s | Source with none | Of those, by over 30 s |
|---|---|---|---|---|
| Porto | 74 | 56 | 1 | 0 |
| Malta | 27 | 4 | 7 | 1 |

Tests: `Placing.AWaypoint*`, `Placing.AClosureOfAFewMetresStopsDriversAndWaypoints`,
`RandomPlacing.EachLegStartsWhereTheLastHasEnded` and `Placing.AnAnswerIsCheckedByTheRuleOfItsSnapshotOrOfAnOldRecord`.
