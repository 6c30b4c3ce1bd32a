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

## Wrong guesses

- That weighing balance more would cost cut size. It took a level off the depth and left the climb as it was.
- That how many nodes to take at once would matter. It changed nothing.
- That the search was bound by memory. It was half of the build, and bound by mispredicted branches: making it
  branch-free for three arcs a node took the 2 M build from 18.9 to 14.0 CPU seconds. Four arcs gave 16.4.
