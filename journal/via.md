# Drivers who must finish first

## The problem

With few free cars, a busy driver is the fastest for 30% of pickups. A caller needed a route and a matrix for each, and a sum, and the matrix turned the car round at its drop-off for free.

## The design

A row must equal a `Route` through the same points with `continueStraight`. So both use one set of stops and one ranking (`query/route/stops.h`), and only the searches differ.

| Option | Outcome |
|---|---|
| A route for each pair | It unpacks every path, and searches from the pickup once for each driver. Not built |
| A second matrix for the last legs | It searches from the pickup twice. Not built |
| Each way to leave the last stop is a further source of the call's own search | Chosen. The earlier legs are small matrices, with no paths |

The driver's own row is still searched and then overwritten. That costs one source, and gives its place, hint and moves with no new code.

Dwells are added last. The range is one of the driving, and so is the choice of a departure's slot, since a route with no dwells must give the same metric.
A drop-off that is off the map costs only its own row, as one phone must not fail a matching call.

## What went wrong

The first version's small matrices borrowed their sides from the job. A job is moved when it has to wait for another node, so every call across nodes answered -1. Nine existing tests showed that at once.

## Tests

`Via.ARowEqualsTheRoutesThroughItsPointsWhateverIsClosed` compares times and distances on 60 random maps with closures. `kestrel verify` recomputes each row with its own Dijkstra.
On real processes, each node gave the routes' times for a mixed fleet, with a departure, with `avoid` and in a `Batch`.

`same_answers_test.py` compares rows with routes on real nodes, with each profile, a departure, `avoid`, closures, hints on all points, a `Batch`, Python and a map switch. `map_parts_test.py` has `via` too.
The first also ran on Porto, Malta and Monaco, with 200 drivers a call, and no row differed.

## What it costs

These are µs of a query node's CPU for a call of 50 drivers within 2.5 km on Porto, in batches of 10, with labels and lengths. A drop-off lies within 1.2 km of its driver, and has no heading.
Both programs took turns on a crowded machine, in two runs of three turns.

| Finishing drivers | First version | With trips by labels | With distances, unchanged |
|---|---|---|---|
| 0 | 63, 74, 60; 57, 65, 63 | 62, 70, 63; 62, 68, 68 | 84 to 91 |
| 5 | 138, 142, 140; 127, 134, 147 | 128, 127, 117; 135, 128, 152 | 172 to 182 |
| 50 | 661, 653, 675; 651, 636, 625 | 581, 581, 576; 551, 550, 571 | 819 to 916 |

The worst gap was the leg to the drop-off. It is one source to the two ways of passing that place, so it took a fan from the source, which cannot use labels. Now up to two targets are searched as trips.
That gains 13% with 50 finishing drivers, and nothing that could be measured with 5.

A finishing driver still costs about 10 µs, where a free one costs 1. The two trips are most of that, at 4 µs each, as each has a target of its own to climb to.
One search that starts from both ways at once, each with its time onwards to the pickup, would halve it for a single pickup. It was not built, since it would need the routes' rule for ties a second time.
[It has been since](near-search.md), as a search from leaf to leaf.
