# Placing near its roofline, and hints

## The problem

In 0.8.0, placing took 29 µs of a matching call's 95: 15 in the tiles and 14 at junctions. A dependent cache miss takes 244 ns and an
overlapped one 17, which puts the floor at about 12 µs. Of the load tool's drivers, 18% stand at a junction on the 20 M map, and 24% in Porto.

## Attempts

Each version was a shared library, and one process gave them 40,000 of the load tool's matching calls in turn. Between calls it made 1,500
random loads, as a search does. The machine was shared, at load averages of 35 to 100, so the first row took 24 to 35 µs. The other rows are
shares of it, from two to four runs on the 20 M map and one to three on Porto. Each includes those above it.

| Step | 20 M | Porto | 20 M, no headings |
|---|---|---|---|
| Before | 1 | 1 | 1 |
| The arms' turns are loaded ahead, and arms are found by comparing words | 0.80 to 0.81 | 0.82 | 0.80 |
| `PlainCrossing`, and prefetches that start side by side | 0.63 to 0.65 | 0.75 | 0.83 |
| Only the pin's own tile at first, not all within 12 m | 0.61 to 0.63 | 0.71 to 0.73 | 0.78 to 0.79 |
| A motorway's segment is loaded ahead; a car with no heading lists its ways out once | 0.61 to 0.62 | 0.71 | 0.73 to 0.74 |
| Not kept: `gnu::flatten` on the junction's steps | 0.60 to 0.61 | 0.71 to 0.72 | 0.71 to 0.72 |
| A bound: no turns are read at a plain crossing | 0.55 to 0.57 | | |
| A bound: no junction step | 0.39 to 0.40 | 0.38 | 0.36 |

The placings of 2 M points were the same before and after on each of the 20 M map, Porto, Malta and Monaco. A quarter of them were put at
junctions, with every version of the rule, kerbs and small radii. A lone pair gained nothing: its median went from 3.0 to 3.2 µs, as a pin
near a tile's edge now waits for one more miss.

With closures, each position was also looked up in the barriers' lists. A bit for each 64 segments now rules most of that out. With 473 segments
closed on the 2 M map, the look-ups fell from 3.3% of a node's samples to 1.4%, and from 3.9% to 1.7% with hints in batches (one profile each).

## No table of junctions

A word for each piece, with its road's length and whether each end is a plain crossing, would take about 100 MB on the 20 M map. The first bound shows
what its turns would gain. In a node's profile, the two waits for a crossing's segments and turns are about 1.2% of a call together. The rest of
that step is arithmetic on the heading, which no table holds. So the map's format did not change, and older maps gain as much.

What is left is flat: no line but the prefetches has over 5% of the samples of `snap_batch`.

## Wrong guesses

- That a prefetch costs nothing. One whose page is not in the TLB held up the core: a single such instruction had 1.6 µs of a call.
  They overlap only if they are a few instructions apart, which is what `map/loads.h` is for.
- That a small map would be placed faster. Porto takes as long as the 20 M map, as its roads bend more and more of its junctions have short roads.
- Noting which turns a placing has asked about first read one more array, and cost 1.5 µs. The arms' own numbers give the same.

## Hints

A car's positions at a junction depend on barriers, and a hint must give exactly the unhinted answer under any later ones.

| A hint holds | Verdict |
|---|---|
| The place on the road, before the junction step | Exact, but that step is the larger half |
| The final positions, and the snapshot | Void after a few seconds |
| **The positions as without barriers, and the range of segments whose turns were read** | The point is placed anew only if a barrier lies in that range |

Reading one took 83 ns a point, in a run of `kestrel_bench snap` where placing took 791. A hint for one position has 32 characters. Up to 15
would need no allocation when it is parsed, but leave 20 bits for the checksum, so one stale hint in a million would move a driver.

Parsing a trail costs more than placing. So a hint keeps the road and heading that the trail gave, and the caller leaves the trail out. The
price is that a hint of another map leaves the point with neither. `verify` takes only those two from a hint, and places the point itself.

Hints are not signed. A key would have to be shared by all nodes and change with the secret, and a caller who can make up a hint can as well
make up coordinates. Closures apply afterwards in either case. `RandomHints.*` sends 36,000 routes with made-up hints that have the right checksum.

## The whole call

The aims were 0.6 of 0.8.0's CPU for a matching call, and 0.35 with hints in a batch. Placing alone cannot reach them: by the figures above it
saves about 11 µs of 95, or 26 with hints, and the search takes 37.

Six pairs of runs each compared a node's answering threads with 0.8.0's, on the 2 M map with no probes. They gave 0.70 to 1.08, and 0.45 to 0.83 with
hints in batches of 8. The load average was 80 to 140 on 32 cores, and 0.8.0 itself took 86 to 120 µs, so they show little but that neither aim was met.
