# Steps, tolls and stops

## Signs

**Problem.** Half of Porto's ramps, forks and merges had no name, so an app could say only "take the ramp".

Numbers, exits and destinations are further fields of a road's entry in the table of names. A section of their own would have cost every road an index, or a search.
An exit's number is mostly on its node, so a ramp takes it from there. A nameless ramp with no sign is told with the next sign or named road on the route, within 2 km.

Of about 1,600 such steps on real trips (`kestrel_bench routes`, rows 400 to 999, three kinds of traffic), 48% to 51% have no name or number of their own.
4.7%, 5.2% and 11.1% have no exit or destination either. Inferred destinations count in that, so it is not like for like with an engine that gives only signs.

Steps take a route from 0.02 to 0.1 ms in a city, and grow with its length. So they are off unless asked for, and make a large call.

## Tolls

A plain route is drawn from lines that the labels keep, and never lists its segments. At first, hops with a toll were not kept, and each stretch had its line and ways.
That cost the mean route 18% more instructions. Now a kept line says where its toll is, and only `withPositions` adds lines and ways.

## Stops

`Navigate` gets one list of segments. Asking for each leg's count too would make callers keep those in step with `segmentsPassed`. So the legs are found by the stops' places.
Taking one stop at a time, backwards, needed a new rule for each failure, and still lost 3% of Porto's routes whose stops were seconds apart.
Now all splits are chosen together, as those that make the route fastest.

## A new route called `closed`

Of the places that a trail allows, `Route` takes the likeliest, and `Navigate` the likeliest on the route. On a closed road, that could be one from which the way out leads backwards.
Random trails showed it within 22 calls. A route now stands if `Route` would start the driver on it, and open turns lead on from there.

## Waits in traces

A wait was found only if its fixes scattered by under 35 m in each minute. Now any 100 s within 100 m count, if they scatter no more than their own error, and do not go on in one direction.
The error is judged by how the fixes swerve. The wait becomes two fixes at its middle.

Fair trips in `kestrel_bench traces` on Porto, at 4 s and at 15 s, on the seed that the limits were chosen on:

| Rule | Error of 4 to 15 m | 25 m | Trips with a wait at 25 m and 4 s that are over 10% off |
|---|---|---|---|
| No folding | 96.7%, 92.8% | 77.7%, 70.3% | 12% |
| By the minute, as before | 97.9%, 92.8% | Not run | Not run |
| From 60 s | 97.1%, 90.0% | 82.4%, 71.1% | 0% |
| From 100 s | 97.4%, 92.8% | 83.6%, 72.9% | 0.5% |

From 60 s, slow corners were taken for waits.
On two new seeds at 4 s, 0.2% and 1.0% of the trips with a wait at 25 m were over 10% off. At 4 to 15 m, 97.3% and 97.2% were fair, against 97.2% twice before.
The real traces matched as before.
