# A tour is one route

## The problem

In [0.11.0](tours.md), a route with `dwellMs` was a second router. Each leg ended as a destination does, took its own fastest arrival, and was followed by a start at the stop. Rules were then added so that this start would act as a waypoint, and the replies of the legs were joined.
Testers (models) found six wrong answers in that, among them a banned U-turn and a private gate. `verify` agreed with all, as it started legs by the same function.
On Porto, with 70% of the points at junctions, 257 of 2,000 tours with dwells of 1 ms differed from the same route with none.

## The options

| Option | Outcome |
|---|---|
| Place the stop as an end when its leg starts | It had made all 2,985 legs of the old test equal. But an arrival is still chosen blind, so the crossing, the one-way gap and the shut-in street stay wrong. Not chosen |
| One plain route for each run of legs that share a metric | A tour for now has the live metric for its first leg and a slot for its second, so the commonest tour would have a seam at its only stop. Not built |
| The plain route's search, with a clock for each vehicle | Chosen |

## The design

A plain route keeps the best vehicle for each way to pass each point, which `Stop` describes. `fastest_tour` does the same, with the same `add_waypoint` and the same `Arrival::beats`, in the same order, so that ties fall alike too.
The only difference is that each vehicle's next leg is a call of its own, under the metric of its own time. That call is a `RouteJob` that gives all its `ways()`. `RouteWriter` then writes the reply from the paths, as it does for a plain route.

- **The slot** of a vehicle's leg is that of its fastest way to the next point. A slower way that wins later is under way in that slot too.
- **A stop is placed once,** under the metric of the leg that arrives. The next leg places it again only to learn whether barriers have changed there. If not, it leaves by the very same departures. If so, the car goes on from where it stands, by what is open then.
- **A leg that ends after its slot** is asked for again under the slot of its arrival, if the tour has no way on and that slot passes the stop otherwise. [Its bug](bugs/tour-has-no-route-as-closure-begins.md) has the options.
- **`continueStraight` has no last resort.** A tour used to turn round where it had no other way on. The other arrivals are now tried instead, and with none there is no route, as with no dwells.
- **`Navigate`** takes the ways to the next stop from `NavigateJob`, and goes on as a `Route` does. It holds each planned leg against its point and against the stop before it, under that leg's metric.
- **`verify`** has its own search over the checker's stops, with Dijkstra for each leg. Where barriers change at a stop while the car stands there, the ways on depend on which of several equally fast arrivals was taken. It then checks each leg, and that the car stays at its place and enters no closed road, but not that the whole is the fastest.

Snapshots with version 6 of the rule keep the old tours, in `tour/sixth_rule.cc`, because nodes of 0.11.0 answer from them too. That file, `FastestLeg`, `start_after_stop` and the checker's `check_lone_legs` can go with the upgrades and records of that release.

## Tests

`tours_test.cc` imports random towns from OSM, with one-way streets, gates, bollards, zones, tolls, booths, short links, bans via nodes and ways, and timed rules. Half of the points lie exactly at junctions. Its three random tests passed on 1,000 towns with 60 tours each.
On Porto, none of the 2,000 tours above differs now, nor any of 1,990 with 39 blocks closed, where 259 did.

The towns found three faults of the first version:

| Fault | Cause and cure |
|---|---|
| A tour turned round at a moved stop where the plain route did not | The stop was placed again under a metric that lacked the barriers of a region to which no search came. A leg now asks for the regions of both of the stop's places |
| No route through a gate | [A fault of every call](bugs/cold-metric-hides-gate.md) under a metric that is new |
| `Navigate` failed where it did not with no dwells | It tried freer starts only if the first leg had no route. It now does so if the whole tour has none |

The first guess for the first of these was the stop's own place alone. The place that it is moved to counts as well.

## Cost

Milliseconds of a query node's CPU for one call over JSON, on Porto and a crowded machine, in three runs with the slots already made:

| Points | 0.11.0 | Now | 0.11.0, with `continueStraight` | Now |
|---|---|---|---|---|
| 3 | 0.25, 0.28, 0.27 | 0.25, 0.26, 0.31 | 0.28, 0.26, 0.23 | 0.32, 0.29, 0.30 |
| 21 | 0.97, 0.96, 0.90 | 1.30, 1.23, 1.18 | 1.05, 1.10, 1.03 | 2.03, 1.97, 2.31 |

The rise is the search for each way to pass each stop, which a plain route makes too.
A tour of 500 stops with half an hour at each grew the node by 379 MB, where it had [grown it by 1,964 MB](bugs/long-tour-fills-metric-memory.md).
