# Carrying speeds and overrides to the next map

Segment ids follow the cells, so one new street renumbers a whole map and can move its region borders. What should
outlast a map needs a name in OSM's terms. Figures are from one thread of a 32-core machine that was fully busy.

## Which road is this?

The test bed is `kestrel map revise`, which removes, reverses, splits, branches or moves a share of an extract's ways.
Its edits are simple enough for a slow twin to know each segment's heirs from node ids alone
(`tests/identity/same_road_test.cc`). We had no second real extract of Porto or Malta, so **the edits are made up**,
though the roads are real.

| Option | Verdict |
|---|---|
| Key a segment by way and end nodes | Not built. Every new or removed junction changes the key of the roads beside it, and a split changes the way |
| A table of every pair of neighbouring nodes | Built as the twin. It needs an index of both whole maps, and cannot tell that a new node cuts an old pair without being told how the edits were made |
| Geometry alone | Not built. A tunnel under a street, or the other carriageway, would take a closure |
| **Look the road up in the map's spatial index, then ask way and nodes which road it is, and the line how far** | Chosen. No new index, no change to the map file, and it works from a road's own points, with the old map gone |

Nearly every road is unchanged, and costs one look-up. The others are compared stretch by stretch between *anchors*:
nodes that both roads have, and ends of one that lie by the other. One way may bulge by a quarter of a stretch's length.
Different ways must lie on each other.

| Ways edited | Segments | Still there | Found | With a part missed | With a wrong part |
|---|---|---|---|---|---|
| Porto, 2% | 153,580 | 152,868 | 152,868 | 58 | 0 |
| Porto, 20% | 153,580 | 146,403 | 146,402 | 85 | 0 |
| Malta, 2% | 57,488 | 57,234 | 57,234 | 28 | 0 |
| Malta, 20% | 57,488 | 54,944 | 54,944 | 31 | 0 |

    KESTREL_EXTRACT=porto.osm.pbf build/release/identity_test --gtest_also_run_disabled_tests --gtest_filter='*RevisedExtract'

The misses that we read were of three kinds: two ways drawn over the same nodes, which the twin counts as each other's
heirs and we keep apart; parts under half a metre; and a part that got a new way id while its node moved.

What failed on the way:

- The first rule let different ways be 3 m apart plus however far their common nodes had moved. At 20% it put 5 of
  Porto's segments and 2 of Malta's on a neighbour, such as the other side of a traffic island. Now only neighbouring
  nodes may move, and ways with one node in common may part by 3% of the length at most.
- An end that was projected onto the other road's end hid that end's own anchor, and lost 1,288 of Porto's segments a
  part. Drawn maps did not show it, since their roads are longer than the 20 m within which ends are projected.

## Speeds

Old roads are pushed onto the new map, and not the reverse. A bridge that is cut out of a way has a new way and two new
nodes, so alone it has nothing to be known by; seen from the old road it lies between two parts that do. Pushing also
skips every segment with no evidence.

With evidence on every segment and 2% of ways edited (`CarryOver.DISABLED_Measure`):

| Map | New segments that get a speed | All regions | Slowest region |
|---|---|---|---|
| Malta | 57,298 of 57,521 (99.6%) | 0.03 s | 0.03 s |
| Porto | 153,199 of 153,727 (99.7%) | 0.09 s | 0.09 s |
| Generated, 20 M | 20,172,832 of 20,223,977 (99.7%) | 12.7 s | 2.1 s |

It holds 16 bytes for each segment of the region in hand.

## Overrides

| Option | Verdict |
|---|---|
| Translate segment ids from map to map | An override lasts up to 366 days, or 52 maps. A closure would grow with each join and never shrink, and a road that is missing for one week would lose it for good. A late change needs a map that may be gone |
| Keep the request, and run it again | `--way` misses the half of a way that got a new id, and `--at` lands on whichever road is nearest now |
| **Keep the roads: way, nodes and points. Keep boxes as boxes** | Chosen. Each map's segments follow from the same record, so a roll-back gives exactly what there was |

Setting an override goes through the same fit as any later map, so there is one rule for both. The price is size: a
road takes some 30 bytes where a segment took 2, which is why boxes, the only way to name millions, stay boxes.

The publisher fits, and not the owners, because the result belongs in the manifest: it is done once, while the map is
only staged, and the operator sees what the new map lacks before switching. An override of version 0.1 has only segments,
and gets its roads from them when a second map first appears.

## False jams after a switch

On Porto, the first snapshot of a new map had 50 to 70 segments over three times slower than a snapshot earlier, against
about 10 at other times. We suspected the carrying, but any new owner did the same on an unchanged map. It has heard
nothing against a jam yet: cars at a rank counted only after standing for 15 s, and by then a few seemed to creep.

The table sums the jammed segments of a new owner's first eight estimates, in a simulated world with no jams: three seeds
on a generated metro of 60,000 segments, and two on Porto. An owner that has been there all along has about 340.

| Option | False jams | Verdict |
|---|---|---|
| As it was | 1,549 | |
| **A car that is first heard standing counts at once** | 978 | Chosen. It costs nothing |
| That, and replaying three fixes of each driver in place of two | 1,022 | Looked best on Porto's first seed alone, and was nearly chosen |
| That, and replaying eight, with their passages as a defence | 709 | Up to four times the work before a new owner's first seal |
| That, and asking for one or two more witnesses in the first minute | 595, 439 | A real jam with few drivers would wait |

So for its first minute a new owner still sees about three times the usual false jams.
