# Isochrones

**Problem.** Delivery zones need areas, outbound and inbound. The aim was that 98% of road points agree with `Matrix`, and that 15 minutes in a city take 20 ms.

## The search

Dijkstra on the map would need reversed turns, its own reading of closures, and rounds between regions. It was not built. The [descent](alternatives.md) goes on into
every leaf within the limit. It reads only the overlay, so it holds under any metric, and one round of pieces serves all regions.

## The area

A hull round what is reached would cover the streets beside a motorway, which are not reached. So roads that are not reached are drawn too. Each region's replica draws its roads on
a grid, as votes for or against, and the answering node adds the grids up. Squares without a road take the nearest vote. Rings join the middles of the squares' sides, so none touch.
Each entry of `seconds` has its own grid, so a small area stays fine beside a large one.

| Step, at free flow on ten points | 15 minutes outbound, ms | Agreement inside 5 minutes inbound |
|---|---|---|
| First version | 35 | 89% |
| Filling in 16 lanes; half the votes; no search for each road's other direction; and streets beat motorways and tunnels within 100 m, as in placing | 14 | 96% |

These changes were not timed apart. Filling had been a third of the profile: the compiler was wrongly expected to vectorize it.

## Measured

`kestrel_bench routes` on Porto, from the starts of 40 real trips that nothing was tuned on, each against 2,000 points that are spread evenly over the map's roads. Ranges are over
free flow and two seeds of traffic, in both directions. Most points are far outside, so the second column is the stricter one. Times are CPU on a crowded machine.

| Minutes | Points that agree | Of those that either puts inside | Mean ms | Slowest |
|---|---|---|---|---|
| 5 | 99.9% | 96.0% to 98.0% | 3.7 to 6.8 | 11 |
| 15 | 99.3% to 99.5% | 97.0% to 98.0% | 8.6 to 18.9 | 22 |

## Many gates

An inbound area to a street behind [gates](closures.md) first took a whole search for each, so only the 16 nearest counted. But outside the cells that hold a gate, its descent is just
times at a boundary, and the least of two such is another. So each gate now climbs alone, and joins the point's descent on the way down. All count. It was not timed.

## Limits

The overlay lacks arrival copies, so an outbound area takes one more round for each border that it crosses on them.
