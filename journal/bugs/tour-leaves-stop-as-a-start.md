# A tour leaves a stop as a start would, and not as a waypoint

Status: fixed, as [a tour is now the plain route's search](../tour-is-one-route.md). `Tours.EqualTheRouteWithNoDwellsWhereTheirLegsHaveTheSameWeights` has replaced the test below, and exempts nothing. Found by a tester (a model), with `TourLegs.EqualThoseOfThePlainRouteAfterTheSameArrival`.

**Seen.** On 60 random towns with no closures, 39 of about 3,000 legs after a stop differed from the plain route's, though both had arrived at that stop in the same way.
Most of the test's stops lie exactly at junctions, and its towns are contrived, so that is no rate for real maps.

| The stop | The tour's leg | Example |
|---|---|---|
| At a junction | It is slower, as it lacks a way on that the car may take | Seed 18, tour 10: 21.5 s, against 4.4 s |
| With a heading | It can also be faster, as it turns round where the plain route does not | Seed 3, tour 2: 110 s, against 144 s |

**Cause.** `start_after_stop` finds the halts of the stop as it is placed for a start. A start gets only those arms of a junction that its nearest road allows, though the car may have come by another road.
With a heading, a start can also lie on another road than the waypoint, and the car then gets both directions of the one that it stands on. `verify` places the stop in the same way, and so agrees.

**A fix that was tried.** With the stop placed as an end in `job_for` of `leg_calls.cc`, all 2,985 legs were equal. `departures_after` of `check/placing.cc` would need the same change.
It was not tried with closures or `Navigate`. A leg could then differ from a single call that starts at its stop, which `tours_test.py` and the promise G11 compare it with.

**Tests.** Where a stop is placed differently as a start, the test asks only that the leg is no faster than the plain route's, and nothing if the stop has a heading. With `must_equal` always true, it shows this bug.
The other 2,769 legs are equal. With the rule from before `start_after_stop`, the test fails at its first tour.
