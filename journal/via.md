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
