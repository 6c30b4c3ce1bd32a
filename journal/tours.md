# Tours: a time for each stop

This is the design of 0.11.0, which snapshots with version 6 of the rule still get. [A tour is one route](tour-is-one-route.md) has replaced the way in which it joins its legs.

## The problem

A route was one trip under one slot. A tour of 20 stops from 06:00 took 88 minutes as one route, and 97 leg by leg. `Navigate` had no service times, and could not go in a `Batch`.

## The design

| Option | Outcome |
|---|---|
| One search over all legs, each under its slot | A leg's slot depends on the earlier legs' times, so the ways to pass a stop would each have their own. Not built |
| Independent calls between the points | A stop that a closure moves is left from another place than it was reached, and `Navigate` refuses a route with such a jump. Not built |
| Each leg is an `Attempt` of its own, which starts where the last one ended | Chosen. Slots, regions, paging and ages are those of a single call, and are not written again |

`Navigate` follows the driver over the whole route, but times and searches only the way to the next stop. `Tour` adds the best later legs, and times the planned ones under their own slots.
Under the metric for now, a street that opens before the van gets there would have been `closed` on every call. A planned leg that is also the best one, and leaves at the same time, is not timed twice.

A tour that leaves now counts from [the cluster's calendar](#what-a-tester-found), and the reply states that time. `kestrel verify` needs it to know each leg's slot. So a tour that was not found cannot be checked.

`arriveUnixMs` is refused. Legs would have to be found backwards, while each must start where the last one ended.

## What went wrong

Tours of 3 to 7 points were tried on Porto, with 40 other blocks closed in each half hour. The generated map had shown none of these.

| Of 600 tours | First version | Cause and cure |
|---|---|---|
| No route, though the same points without dwells had one | 48, and now 24 | A leg ended where a pickup may, in streets that cannot be left. It now ends as a waypoint does. In 22 of the rest the single call has no route either, as when a closure begins during the stop |
| No route only with `continueStraight` | 1, and now 0 | The fastest arrival faced the wrong way. The vehicle now turns round as a last resort |
| `other_destination` at the start | 1, and now 0 | The stops were placed again under the barriers of another time. The token now has the points that were asked for |

## What a tester found

A tester (a model) ran Porto with four profiles, in 18 regions that were kept in parts, on query nodes that could each hold only some of them.
Its oracle was the plain route: under closures that do not change, a tour with dwells of 1 ms can be no faster than the same points with none.

| Fault | Cause | Cure |
|---|---|---|
| A stop at a junction let a vehicle make a banned turn | The next leg started from every position of the stop. `verify` had a copy of that rule, and so agreed | The leg starts from the departures of the vehicle's own halt, as after a waypoint (`start_after_stop`) |
| Tours were slower than the plain route after a stop that was moved to a junction | The leg started only from the arrival's own segment, and paid for a turn | The same. Of about 2,030 tours among close points, 9 are slower, where 101 were |
| No route, though the single call for that leg had one, in 5 of 3,000 tours | In four the vehicle was shut in, and its next stop, which was shut in with it, was moved to the open side | With no route otherwise, the stop stays. The streets may then open while it is made |
| A query node whose clock was 3 h slow timed a tour that leaves now under those hours' closures, unmarked. The check of the promises found that | It counted from its own clock | That clock counts only if it lies between the newest seal's time and that time plus the seal's age. Otherwise the latter counts |

Two of those 3,000 tours still have no route where the single call has one, and rightly. The vehicle stands at a moved stop, or on one arm of a junction, and a closure that begins during the stop shuts that place in.
The single call starts from the point's own place, or from another arm. The first run's two tours were not kept, so they are taken to be of these kinds.

About 2 tours in 1,000 are still faster than the plain route. In the three that were read, the vehicle turns round at a stop beside a closure. The plain route does not, as a waypoint keeps only the positions that a car can arrive at.
The slower ones choose each arrival without regard to the next leg, or [leave a stop as a start would](bugs/tour-leaves-stop-as-a-start.md).

Taking the calendar from the seals alone would make right clocks wrong whenever all owners are behind. So a clock that is slow by less than a snapshot's age still counts.

200 drivers then drove tours with the Python client, with one `Batch` of `Navigate` for each 5 s, half of them with a departure. The map was switched to one with 3% of its ways changed, and a query node was killed.
None of 23,301 calls failed, and one call of each batch equalled the same call alone. The switch sent 14 drivers to a new route with `other_map`. Twelve got `off_route` as they stood at a stop where their plan turns round, as they do with no dwells.

The example dispatcher had three faults. One late or placeless fix had a trip's whole trace refused. The fare then fell back on what was left of the last new route, 206 m of 1,203.
And with over 2,156 waiting orders its batch passed the limit on points in every round, so that none was ever assigned.

## Measured

Milliseconds over JSON, with a new connection for each call, on Porto and a crowded machine. Three runs in turn, with their slots already made.

| Points | Slots | With dwells | Without | A call for each leg | The first call |
|---|---|---|---|---|---|
| 21 | 7 | 1.8, 1.7, 1.2 | 1.3, 1.7, 1.6 | 18, 8, 11 | 87 |
| 200 | 36 | 7.8, 9.8, 10.3 | 6.7, 8.4, 9.4 | 116, 99, 131 | 215 |

At first 200 points took 368, 210 and 401 ms, against 14, 22 and 14 without dwells. The guess was that the node could not keep 36 slots. But each leg decoded the whole line so far to join its own, and the line is now joined once.

From Python, 500 `Navigate` calls took 463, 400 and 345 ms as one `Batch`, and 2,595, 2,461 and 2,461 ms in turn.

## Tests

`tours_test.py` holds random tours against single calls and `kestrel verify`. `python_fields_test.py` takes each field out of a reply in turn, and expects the Python answer to change.
