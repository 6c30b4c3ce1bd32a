# Where regions end

## The problem

A call inside one region is answered by one node. The starting design said to prefer sparse cuts near the root, and to
let regions be the cells where sparse cuts end.

## Options

| Option | Verdict |
|---|---|
| A region ends where the cut is no longer sparse | Not built. The bridges of a city's river can be fewer than its roads to other cities, and they halve it evenly, so any measure of sparsity prefers the river. A small town beside a large city is also too uneven a cut for inertial flow to see |
| Find metros by geography, then part them by minimum cuts | Chosen |

Junctions are counted in squares of 1.5 km, and each square drains to its peak of density. Two basins join if their
built-up border is at least 0.3 of the smaller's width, or if the segments between them, less 24, number at least half
the square root of the smaller's junctions. The first rule keeps calls in one region; the second keeps the top overlay,
which every node customizes, small. What is too small to be a metro goes to the nearest one, so no region is only
motorway or islets. The densest 85% of each metro are the terminals of the cuts that part them.

| Thresholds for border and segments | Porto | Malta | Generated, 2 M, 40 metros |
|---|---|---|---|
| 0.3 and 0.5 (chosen) | 1 | 2 (Malta and Gozo) | 33 |
| 0.7 and 0.5 | 1 | 2 | 33 |
| 0.7 and 1 | 9 | 4 | 33 |
| 1 and 1 | 11 | 5 | 33 |

## What failed

The aim was 40 regions for 40 metros. The generator lets every fifth metro overlap a neighbour, and seven of those stay joined at every threshold tried. On the 20 M
map, the joins that look like their seams (464,000 with 880,000 junctions, say) exceed the thresholds about three times
over, while Porto's own suburbs hang on at 1.5 to 2. Such a pair is one city by any measure that keeps Porto whole, and
a border through it would send every call near the seam to two nodes. So they stay one region, and the default cap is
6 M segments, above the 20 M map's largest region. `--region-segments` parts them when a node must be smaller.
