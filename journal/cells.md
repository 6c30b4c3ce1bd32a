# Cutting the map into cells

## The problem

A cell's matrices grow with the square of its cut, and a search reads one matrix for each level. So the cuts decide the
speed of every call, and they must be found within 3 minutes for 20 M segments, with the same result on any number of
threads. The starting design asked for inertial flow down to leaves of about 16 junctions.

## What was built

Plain inertial flow fixes a share of the nodes at each end as terminals and takes whatever balance the minimum cut has.
Here the terminals grow, as in FlowCutter: the smaller side takes all that it reaches, then a node beyond its cut, by
preference one that adds no flow. That gives a series of cuts in each of four directions. The winner has the least
`(segments cut + 4) / (left × right)²`. A series stops once even a perfect balance could not win. The directions share
that bound, and since it only skips losers, timing cannot change the result.

The flow keeps its state between steps. One breadth-first search from the far side labels distances, and then every
terminal pushes down them, however far it is.

## Options measured

Each row changes one thing from the first. *Climb* is the bytes of cut-to-exit costs on the way from an average junction
to the root, and *depth* the number of levels on it. Both were computed from the cells by a scratch program, because
timings on the shared machine moved more than these differences. CPU time is the whole `map build` of the first
generated map of 2 M segments.

| Variant | Porto: climb, KB | 2 M: climb, KB | 2 M: depth | 2 M: CPU, s |
|---|---|---|---|---|
| First terminals 20% a side, 4 directions, `(cut + 2) / (left × right)` | 15.4 | 37.7 | 19.9 | 16.1 |
| First terminals 30% | 17.8 | 43.0 | 19.4 | 11.8 |
| First terminals 10% | 14.0 | 36.2 | 20.4 | 21.1 |
| First terminals 5% | 14.3 | 35.7 | 20.6 | 27.7 |
| 8 directions | 14.7 | 35.7 | 20.0 | 25.8 |
| Balance to the power 0.7 | 16.5 | 38.4 | 20.9 | 16.4 |
| Balance to the power 2.5 | 15.1 | 37.4 | 18.8 | 16.2 |
| No cost for a level | 15.4 | 37.8 | 20.3 | 15.6 |
| 8 segments for a level | 15.2 | 37.5 | 18.9 | 16.7 |
| One node at a time beyond the cut, not 1 in 16 | 15.4 | 37.7 | 19.9 | 16.8 |

Chosen: 15%, 4 directions, power 2 and 4 segments a level. On the frozen 20 M map that gives a climb of 156 KB and a depth
of 22.1. Trying much harder (10%, 8 directions in cells of 500 junctions or more) gave 151 KB for more than twice the
CPU time, so these cuts are near what this family of methods can find. An unbroken grid climbs 2,081 KB whatever is done.

## The whole build

By `/usr/bin/time kestrel map build`, reading the OSM file included, on a shared 32-core AMD EPYC VM with other work on it.

| Map | Threads | Wall, s | CPU, s | Peak memory | File |
|---|---|---|---|---|---|
| Porto | 12 | 0.5 | 1.6 | 89 MB | 22.5 MB |
| 2 M | 12 | 4.7 | 18 | 0.5 GB | 221 MB |
| 20 M | 12 | 66 | 401 | 4.0 GB | 2.3 GB |
| 60 M | 4, at low priority under heavy load | 621 | 1,570 | 9.7 GB | 6.8 GB |

The first three rows are from before the branch-free search below. At 20 M, reading took 16 s and cutting 36 s.
Opening that map, with every checksum and the file in the page cache, takes 0.12 s and 0.46 CPU seconds.

## Cutting large cells by levels

On a connected map the flow's searches were 82% of the build's CPU time, grew faster than the map, and kept four cores busy at the top. A cell of over
20,000 junctions is now coarsened, by merging neighbours along the thickest arcs, until it is that small. It is cut there in eight directions. The best three are
refined at each finer level by the same series of cuts, within a band that holds a tenth of each side.

*Climb* is here the mean over junctions of the squared cuts above them. The map is `--continent --segments 4000000 --seed 5`, and the machine had a load average of 70.

| Cut directly up to | Band | Directions, and those refined | Climb | Porto's | Cutting, s | The build's CPU, s |
|---|---|---|---|---|---|---|
| Any size, as in 0.8.0 | | 4 | 117,247 | 5,163 | 72 | 129 |
| 5,000 | 0.1 | 4, within 1.3 of the best | 122,823 | | 7.5 | 38 |
| 5,000 | 0.2 | 4, within 1.3 | 121,613 | 5,482 | 8.5 | 47 |
| 2,000 | 0.15 | 8, 4 | 119,893 | 5,661 | 6.6 | 38 |
| 10,000 | 0.2 | 8, 3 | 121,794 | 5,152 | 8.5 | 44 |
| **20,000** | **0.1** | **8, 3** | 122,099 | 5,146 | 6.3 | 42 |

So cuts are about 2% wider on the generated map, whatever the setting, and the same on Porto. Neither a wider band nor more directions won that back.

With that, the continent of 120 M segments took 683 s and 1,900 CPU s in one run, at a load average of 80. Its own memory peaked at 22 GB, and at 34 GB with
the finished file mapped. Its 31 regions have 133 to 511 entries. Reading took 308 s, of which 110 went on ways' tags, so those are now read in parallel.

## Wrong guesses

- That weighing balance more would cost cut size. It took a level off the depth and left the climb as it was.
- That how many nodes to take at once would matter. It changed nothing.
- That the search was bound by memory. It was half of the build, and bound by mispredicted branches: making it
  branch-free for three arcs a node took the 2 M build from 18.9 to 14.0 CPU seconds. Four arcs gave 16.4.
