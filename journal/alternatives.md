# Alternatives

**Problem.** `alternatives` was accepted and ignored. The aim was up to three, at most 1.3 times as slow, sharing at most 70% and with no silly detour,
for 80% of Porto's taxi trips over 3 km, in 0.25 ms. They must be the same whichever regions a node holds.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Penalize the fastest route and search again | Each round would customize the cells along it |
| Route through points beside the line | Most lie on a spur, and each costs two routes before that shows |
| Route through the vertices of the cut where the two climbs meet | That cut may lie next to one end, and says nothing of which vertices are good |
| Plateaus | Chosen |

A *descent* carries an end's times from the root back into any cell (`overlay/search/descent.h`). Both ends descend into the 24 largest cells that a trip within the limit
can pass. Vertices whose times have the same sum lie on one *plateau*, which the fastest ways from the source and to the target both follow. Its length is thus known before any
path is unpacked. A long one rules out a detour, and shares nothing with the fastest route. Plateaus are tried by their time less four times their length: up to ten for the first
alternative, and four in all once there is one. Each try is two ordinary routes, so its time is exact.

Two sums can be equal by chance, so a plateau counts only if the route passes both of its ends. If it is shorter than a quarter of the fastest time, one more search proves that
the stretch around it is the fastest way. The regions of the route's start, middle and end are each searched by a replica. Of the others only the borders are seen.

## Measured

`kestrel_bench routes` on Porto, between the ends of real trips. Limits were chosen on rows 0 to 399, and these are rows 400 to 999. Times are CPU for the whole job,
the fastest route and all lines included, without block labels, on a crowded machine.

| Traffic | Trips | With one, two, three | Mean, p99 in ms for three | For one |
|---|---|---|---|---|
| Free flow | 378 | 93%, 81%, 55% | 0.19, 0.35 | 0.12 |
| Seed 7 | 372 | 94%, 79%, 55% | 0.20, 0.41 | 0.13 |
| Seed 8 | 373 | 94%, 82%, 56% | 0.14, 0.26 | 0.09 |

Allowing detours from a fifth of the time, not a quarter, gave 94.8% for 94.5%, so the stricter rule stayed. Labels save only 5%.
Trips across regions were not timed. A call with alternatives is a large one, as those take many round trips.

Routes that tie with the fastest to the millisecond hide in its plateau. Eight of its vertices are tried, which finds them on plain maps but not always on perfect grids.
Under a metric that is customized on demand, regions that no route passes may have only lower bounds. Nodes then chose other alternatives for up to 5 of 50 trips, each still exact.
