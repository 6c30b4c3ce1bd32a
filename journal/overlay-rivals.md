# The overlay's rivals, and the peers

## The problem

The overlay stores a dense matrix for every bisection. The starting design chose that from a prototype that was compared
only with RoutingKit, a general library: 15 against 78 µs for a matching call on Porto, 83 against 425 on 2.3 M segments,
and 426 against 4,193 on a grid. That could have been tuning and not design. So the two usual designs were written for
this job, on the same cells, with vector kernels and huge pages. The current figures are in
[Beside other engines](peers.md). Those here are CPU times on a loaded machine, where repeats differed by up to 2x.

## A sparse contraction hierarchy

- **Order.** Nested dissection along the map's cuts, and least fill first inside a leaf.
- **Directed.** A shortcut exists only in the direction in which a path can. With turns many cannot: it has 13 arcs a
  segment on the 20 M map, where RoutingKit keeps 23 times.
- **Arcs name a depth, not a vertex.** All upper neighbours are ancestors, so labels are one short array that stays in
  the first-level cache, and an arc takes 6 bytes.
- **Many-to-one.** In postorder, the sources' paths to the root are one sorted list, which is descended once. It uses the
  overlay's own guess of how far to look.
- **Customization** keeps pending times in a square matrix by depth, so it looks up no triangles. That is 4 to 6 times as
  fast as RoutingKit's on road maps, and 20 times on the grid.

| Attempt, 50 to 1 in µs | Porto | Grid | Generated | Kept |
|---|---|---|---|---|
| Scalar loops | 83 | 2,068 | 267 (2 M) | |
| Vectors over runs of consecutive depths, skipping those beyond the guess | 48 | 1,485 | 311 (2 M) | Yes, though one run each is within the noise |
| That again, run side by side with the next | 43 to 62 | 1,774 to 2,687 | 985 to 1,352 (20 M) | |
| A first pass up from all sources, to skip the vertices that none reaches within the guess | 69 to 74 | 1,780 to 2,302 | 938 to 1,337 (20 M) | No |

Not tried: perfect customization, which removes arcs at the price of further passes for every snapshot.

## A multilevel overlay with Dijkstra

Levels are cuts through the same tree. Customization runs Bellman-Ford from 16 entries at once. Each matrix is stored by
rows and by columns, a trip searches from both ends, and a matching call is one backward search with the sources' cells
open. The levels were chosen on the 2 M map, Porto and the grid, one run each. On the 2 M map:

| Junctions in a cell | 50 to 1, µs | 1 to 1, µs | Customization, ns | Snapshot, bytes a segment |
|---|---|---|---|---|
| 16, times 4 a level (kept) | 633 | 79 | 131 | 32 |
| 16, times 8 | 656 | 82 | 95 | 25 |
| 32, times 4 | 814 | 121 | 108 | 25 |
| 32, times 8 | 789 | 108 | 106 | 20 |
| 64, times 8 | 1,258 | 119 | 120 | 16 |
| 256, times 16 | 1,533 | 191 | 131 | 9 |

Smaller cells and more levels are faster, which leads towards the overlay's level for every bisection.

## The choice

The overlay stays. It was the fastest at both searches and at customization in every run on every map. On the 20 M map it
is 8 to 11 times as fast as the hierarchy at matching, and 9 to 14 times as fast as the multilevel overlay.

**It loses on memory.** With three snapshots of the 20 M map it takes 238 bytes a segment, the hierarchy 220 and the
multilevel overlay 187; on the grid, 852, 709 and 637. A fifth less memory is not worth ten times the CPU. The rivals also
give only times, on a node that holds the whole map.

**The lead over RoutingKit is not 10x on Porto**, but 4 to 6. The lead grows with the size of the cuts, where dense rows
pay, and Porto's are small: there our sparse hierarchy comes within a factor of 1.8 of the overlay. Ten times would be 12 µs
a call, or a quarter of a microsecond a driver. None of the three designs reaches that.

## A wrong guess

That the hierarchy would beat Dijkstra on the multilevel overlay everywhere. On the grid it loses the matching call.
Dijkstra stays within the few kilometres that matter, while a vertex of a long cut has arcs across the whole map.

## What running beside OSRM found

- OSRM closes a connection after 512 calls without saying so, and the load tool counted the next call as failed.
- Of 80 calls, 23 got another status or code than OSRM's. Nine of those were fixed: mostly the codes for malformed and
  out-of-range values, and `overview=by_legs`. Hints were also sent when they were turned off.
- A few free-flow times were nearly twice OSRM's, which looked like a missing motorway. Following OSRM's routes piece by
  piece showed none missing: the causes were points snapped to different roads, and a driveway that only OSRM cuts through.
