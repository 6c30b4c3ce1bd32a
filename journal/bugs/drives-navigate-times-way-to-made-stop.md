# After a stop, `Navigate` timed the driver from the way to it

Status: fixed with a token. Without one, a trip that began in the stop's street cannot be told from one that must go on to its end, and the rest is an estimate's error. Found by a developer (a model) with random drives.

**Seen.** A driver who had turned round at a stop was timed to the street's end and back, at times over 1 km too far. One between two stops in one street got `off_route`.

**Cause.** A call does not name the stops that were made. One showed only where no turn joined two segments, but turning round at a stop reads like a U-turn at the street's end.

**Fix.** `query/navigate/stops_made.h` also finds a stop where the route does what no fastest route does: it drives a needless spur, or a segment twice.

- `segmentsPassed` leaves a spur in until its tip is passed, and whatever lies near the fix if a trail has placed the driver.
- Where the route turns round, the last fix goes before a trail that has not yet turned.
- A driver who is not on the leg to the next stop is looked for on a later leg to it.
- Python's `navigate` leaves out the legs to stops that are no longer listed.

**Measured.** `KESTREL_DRIVES=10000 query_test --gtest_filter='*/Drives*'` drives on Porto and Malta with all profiles, up to two stops and up to 10 m of GPS error.
Half the drivers each have a heading, have a trail, and leave out `segmentsPassed`. None leaves out a leg.

| Of 1.9 million calls | Before | After |
|---|---|---|
| Over 120 m too much left | 33,469 | 6,603 |
| Over 120 m too little | 516 | 515 |
| `closed` | 303 | 1 |
| `off_route` | 282 | 208 |
| Told to change an open route | 248 | 76 |

Some calls that were right are wrong now, and some are wrong in another way. Of 272,000 new routes under closures, seven became over 80 m too short at their start. In the three that were read, the route turns round on its first road, and the last fix overruled the trail. `PlacingAfterATrail.NavigateTimesAFreshRouteWholeThoughTheLastHeadingIsWrong` is the expected failure: 500 m for 900.
Of 520,000 calls under way, about 50 with a trail became over 80 m too long, and ten `closed`. Most of those had no heading.

**What is left.** A route that turns round on its first segments is also that of a driver who has yet to get to the U-turn. `NorIfTheTripBeganInThatStreet` is the expected failure. The other wrong times were not read one by one.

**Wrong guesses.** That a spur at a route's end is needless whenever the destination has no kerb or heading. Where a U-turn costs nothing, it ties with ending before the turn.

**Tests.** `NavigateAfterTurningRound.*`, `Drives.*` and `test_python_leaves_out_the_legs_to_stops_that_were_made`.

**Cost.** A caller sends a few more segments near a stop, and each call indexes its leg's segments. That was not timed.

**Since 0.11.0.** [One filter with a memory](../navigate.md) has replaced the rules above, and that page has the rates. `Drives.*` and `Progress.*` test it.
