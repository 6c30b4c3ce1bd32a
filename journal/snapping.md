# Snapping and the spatial index

## The problem

A matching call snaps 51 points with cold caches, and the whole call has 80 µs. The starting design measured snapping
as 37% of OSRM's table time. The aim was 0.4 µs a point, and a million look-ups a second for the matcher.

## Options

Only the last was built; the others were judged by counting cache misses and bytes.

| Option | Verdict |
|---|---|
| An R-tree over roads | A chain of dependent misses down the tree, then more for each candidate's segment, road and points. Hard to overlap across a batch |
| A grid of road ids | Short to reach, but three more misses for each candidate |
| Tiles with whole 32-bit coordinates inline | 28 bytes a piece |
| Tiles with 16-bit coordinates inline, long lines split once for all tiles | Chosen: 20 bytes a piece, and 26 bytes a segment on the 20 M map (46 on Porto, whose roads bend more) |

Pieces are not clipped to tiles, so a piece has the same ends, and the same distance to the bit, in every tile. The
kernel keeps whole units until the last step, so roads that meet at a junction tie exactly and no tolerance is needed.
Cosines come from a polynomial, because the C library picks its code by processor. Tests compare the index with a search
of every road at five places on Earth, and all vector widths with each other.

## Attempts

Nanoseconds a point in batches of 51, by `kestrel_bench snap`, on a busy shared machine.

| Step | Porto | 20 M |
|---|---|---|
| First version | 482 | 785 |
| Tiles of half and a third as many pieces | 453 and 630 | |
| Prefetches that really run | 232 | 294 to 406 |
| Pieces fetched three points ahead, not all at once; no library sine | | 274 to 301 |

A last run with fresh seeds, at a load average near 90 on 32 cores:

| Nanoseconds a point | Porto | 20 M | 60 M |
|---|---|---|---|
| In a matching call | 375 | 322 | 431 |
| Alone | 531 | 940 | 1,341 |
| One of a pair | 441 | 605 | 834 |
| In a batch, up to about 200 m off the road | 701 | 727 | 1,102 |
| The 6 nearest roads within 25 m | 372 | 357 | 479 |
| The same within 50 m | 583 | 561 | 721 |
| The same within 100 m | 1,034 | 1,122 | 1,404 |
| Regions near a point | 12 | 34 | 41 |

A point alone waits for its three misses one after the other, so single trips pay about twice what a batch does.

## Wrong guesses

- The kernel took 30% of the time, and we blamed a stalled store of its mask. The profile of its instructions put 77% on
  its two loads, and the object file had one prefetch instruction where four were written: g++ 12 takes a function that
  only prefetches for one without effect, and deletes the calls. `base/prefetch.h` prevents that.
- Smaller tiles do not help. They add copies and tiles a look-up, and a vector measures 16 pieces at once anyway.
- A point beside a bend could get one segment twice, a unit of offset apart. Ties now keep one position a segment.

## The rule

The penalties in [docs/snapping.md](../docs/snapping.md) are set by reasoning about road widths and GPS error, and are
checked on drawn maps. They were not fitted to recorded trips. A filter on heading was ruled out from the start: it is
what sends other engines' drivers on long detours when a phone's compass is off.

## Junctions

The first rule gave a junction's roads only to a point that tied exactly. A point 6 cm away could land on a one-way arm
and take 448 s for 32. `tests/query/gps_noise_test.cc` measures this: it moves a point from a junction by up to 3 m,
10,000 times with four random partners each, and counts the times that change by over 30 s.

| Per cent changed | Porto, first rule | Porto | Malta, first rule | Malta |
|---|---|---|---|---|
| Targets without a heading | 1.70 | 0.022 | 1.36 | 0.050 |
| Sources without a heading | 1.80 | 0.045 | 1.60 | 0.010 |
| Targets with a heading | 3.32 | 0.025 | 2.36 | 0.037 |
| Sources with a heading | 3.45 | 0.007 | 2.84 | 0.030 |

Only the last of these options was built.

| Option | Verdict |
|---|---|
| Keep every road that scores within a few metres of the best | A driver 3 m past a junction still cannot turn there. It also joins a flyover to the street below |
| Keep every junction within some metres | The edge of that circle falls on some other junction's points |
| Move the point to the nearer end of the winning road, and treat junctions joined by short roads as one | Chosen. The positions then depend only on the junction and the heading |

The reach is 6 m, so that two fixes which are each 3 m off agree, while a point 10 m into a street stays in it. The
price is that a driver up to 6 m past a junction is given its turns, and that a turn ban inside a group of junctions can
be missed at the very start or end of a trip. Private arms are left out, because a trip that starts on one may pass
through. We did not trace the changes that remain.

The map lists no ways into a junction, so the arms come from the tile that is already in the cache. The kinds of road
come from the segments, and only for points without a heading or on a motorway or ferry. So the tiles did not change,
and old map files get the rule.

It is not free. Medians in nanoseconds a point of nine runs in turn, at a load average of about 45 on 32 cores:

| | Porto, first rule | Porto | 2 M, first rule | 2 M |
|---|---|---|---|---|
| In a matching call | 336 | 425 | 327 | 388 |
| Alone | 532 | 786 | 762 | 912 |

That is 3 to 5 µs of a matching call, and its search took about 2 µs more, as a driver at a junction has two positions.
The first version cost about 110 ns a point on the 2 M map, in misses on the arms' segments. We then prefetched those
during the rest of the batch, cut the first radius from 16 m to 12 m, and scored the nearest piece first. The machine
was too noisy to tell the three gains apart. Marking private and short roads in the tiles would save the loads.

Old load records hold answers under the first rule, which is therefore kept as a second set of numbers. With today's
rule, 150 of 310 calls of such a record differed; with its own, none.

## Coincident roads

Two roads on one line tied only if they were drawn in the same direction. Version 4 measures every piece from its
southern end, and the map's builder cuts a long line from that end too. The alternative was a tolerance for parallel
pieces, which would also serve lines of over about 130 m in older map files. It needs a second pass and one more threshold,
so it was not built.

## Places where no car waits

A penalty of 15 m for motorways and ferries lost to ordinary geometry: a quay 35 m from its road, or a flyover of
another class. It is now 100 m for fast roads and tunnels, and 500 m for ferries. The cost falls on a driver who sends no
heading on a motorway, who may be put on a street. Separate rules for sources and targets would avoid that, but a
route would then leave a waypoint from another road than it arrived on.

## Needless changes of route

`Navigate` compared the driver's route with the best one from wherever the fix snapped, which might be another road or
the other direction. It now confirms a saving with a second search from the driver's place on the route, and only when
the first search finds one. The test drives fastest routes under unchanging traffic with fixes 4 m and 10° off.

We expected that to be all, but Porto still had 82 changes in 96,000 calls without a heading, all `off_route`: a fix had
matched a later part of the route, and the segments before it were dropped for good. Counting as passed only what lies
before every place where the driver may be left 2, with a heading. Looking at every straight piece nearby, and not only
at each road's nearest, left none in 384,000 calls on the two maps.

## OSRM's profiles

OSRM ignores the profile's name, so callers put anything there. A list of allowed names would refuse working programs.
We refuse names that hold a word for other traffic, so a name in another language can still get a car's times.
