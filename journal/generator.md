# The map generator

The generator decides every benchmark, so it must be no easier than a real city. The prototype's was easier: plain
Dijkstra answered a matching call in 1,085 µs on its map of 25 million segments, against 1,564 µs on Porto, with cost
matrices of 42 bytes a segment against Porto's 31 (all the prototype's figures). A matching call's work depends on the
roads within a few kilometres, so it is density that has to be right, and not size.

## Options

Only the last was built; the others were ruled out on paper.

| Option | Verdict |
|---|---|
| Grow the whole network by rules or along a tensor field | Looks best, but each road depends on earlier ones: one thread, and everything in memory |
| Thin a triangulation of random points | Has no grids, long streets or hierarchy, which are what make cuts large and searches wide |
| Repeat a real city | Needs licensed data in the repository, and no metro would be larger than the sample |
| Plan on a lattice of tiles, draw each tile alone, and bend the lattice | **Chosen** |

A tile's streets depend only on the seed, its place and a small plan (land use, arterials, rivers and motorways). So
tiles are drawn in parallel, and drawn three times over to write nodes, ways and relations in order without holding
them: 60 million segments take 0.3 GB. Streets grow from roads that exist, and only one that ends on another road may be
one-way, so they need no repair afterwards. At 20 million segments 0.2% are marked as islands, against 0.8% on Porto.

## Hardness

Blocks are 75 m, and 56 m downtown, which gives a mean segment of about 92 m against Porto's 112 m. The first measurement
already passed, so density was never tuned to the test. The figures are at the end of this page.

Porto's mean number of settled segments is far above its median, and it moved from 16,411 to 15,175 when a small change
to the import changed the 400 sampled calls. So the test compares both the mean and the median. It samples only from the
largest strong component, since one unreachable driver would make Dijkstra settle the whole map and flatter the larger one.

## What pictures and tests showed

- Suburban streets first turned at 18% of blocks, and looked like mazes. They now turn at 10%.
- The curves inside a tile folded some streets over the arterial beside them, and were weakened.
- Motorways ended at the edge of downtown, so that a map of 500,000 segments had no tunnel. They now run into it.
- The size is planned from a mean number of segments for each land use, and not counted, so small maps miss by more.

## Where it is still unlike a real country

Arterials keep the topology of a square lattice, and the only diagonals are motorways. There are no villages or country
roads between metros, so the cuts between them are a few motorways, sparser than real ones. Traffic always keeps right,
and there are no ferries or barriers. The real maps and the import's drawn tests cover those last three.

## How hard the maps were at release 0.3.0

| | Porto | `--segments 20000000` |
|---|---|---|
| Segments | 153,399 | 20,216,333 |
| Segments that Dijkstra settles for 50 drivers within 3 km, mean | 15,175 | 24,833 |
| The same, median | 9,179 | 19,458 |
| Bytes a segment of one snapshot's cell costs | 36 | 69 |
| Segments within 55 km of the largest downtown | | 3.7 million |

The Dijkstra rows come from
`KESTREL_REAL_DATA=DIR build/release/generate_test --gtest_also_run_disabled_tests --gtest_filter='Hardness.*'`.
`kestrel_bench overlay --map MAP` prints the bytes, and `kestrel map info MAP` the regions' sizes.
