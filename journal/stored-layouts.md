# Layouts in the map's file

## The problem

A restarted query node took 12 to 15 s to be ready at 20 M segments, and the aim was 5. Each new owner spent nearly a microsecond a segment on arrays that follow from the roads alone.
All figures are from a shared Xeon with a load average of 70 to 100, where CPU times hold to about a tenth and wall times are rough.

## Options

| Option | Verdict |
|---|---|
| A section and a format version for each layout | Not built. Every later change to a kernel's records would be a change of format |
| A cache in each node's folder | Not built. It helps only a restart, and needs its own checks, sweeping and room |
| **A list of arrays by region, kind and version** | Chosen. A program passes over what it does not know, and builds that itself |

So the format stays at 4, with two more sections. A class is always made from a `Layout`, whether that lies in the file or has just been built, so there is one builder and one reader.
Only the cells' headers are copied, since they hold pointers. A test holds a hash of each layout, as a builder that changed without its version would leave users' maps stale.

## What each is worth

`kestrel_bench staging`, on a region of 4.9 M segments. The figures are the CPU's ns a segment in three runs, with the three programs side by side.

| | Before | Now, with an old map | Now, stored | Bytes a segment | ns spared by a byte |
|---|---|---|---|---|---|
| Cells | 275, 260, 254 | 275, 263, 265 | 1.2, 1.3, 1.2 | 27.8 | 9 |
| Pieces | 326, 303, 313 | 278, 258, 265 | 0.0 | 25.6 | 10 |
| Corridors | 252, 246, 239 | 246, 241, 238 | 0.0 | 16.2 | 15 |
| Predecessors | 48, 46, 48 | 46, 44, 45 | 0.0 | 15.6 | 3 |
| An owner's cells | 339, 312, 337 | 270, 270, 268 | 3.7, 3.5, 3.3 | | |
| All the rest of an owner, with pieces and corridors | Not timed | 583, 556, 575 | 61, 59, 57 | | |

**An owner's set-up is 13.5 times cheaper** than with an old map: 62 ns against 841. Its first border takes 90 more either way. The pieces' gain with an old map is from a change to placing.

- **Zones are not stored.** They are 48 of the 62 ns. Storing their outlines spared only 8, as the time goes on each patch's neighbours. I had expected the cutting to be the cost.
- **Predecessors repay their bytes least.** They are stored since a plan that crossed a border read all of the next region's turns to index them, which on a map in parts fetched that region.
  A list for each junction would take 6 bytes, but each look-up would then search turns. Steps of 16 bits would take 8. Both were only counted.
- **Owners no longer pack their cells** ([patch](../experiments/packed_cells.patch)). With stored cells, the packed copy would have come on top. It was 60 ns of their set-up. An owner's overlay now takes 34 bytes a segment with any map, where [25 were measured](probe-costs.md) before. That is about 4% of an owner.

## A restart

`bench/node_start --restarts`, at 20 M with four threads, old and new in turn.

| | Before | Now |
|---|---|---|
| CPU s | 11.0, 10.9, 11.2 | **3.3, 3.7, 3.7** |
| Seconds until ready | 12.2, 11.7, 11.8 | **5.6, 6.7, 7.0** |
| Its own memory; the map's, GB | 4.1; 2.3 | 1.9; 3.2 |

The layouts alone gave 6.0 and 7.1 CPU s. I had expected less, and the memory showed why: **each new region was customized twice, into memory of its own.** A node adds it to the target and to the snapshot in service,
and each took its earlier costs only from itself. That also happened in every move of a region. Sharing them spared 1.7 GB and, by the bench, 2 s. Checking a leased file's pages in place, not in a copy, spared 0.7 s by the profile. Those two were not timed apart.

The floor is one customization at 100 ns a segment, and hashing 3.2 GB at 0.15 ns a byte: 2.5 CPU s. XXH3's variant for wide vectors takes 0.05 ns a byte, but exists only on x86, and is slower for short keys.

**The 5 s are missed.** In three more restarts the node had all its regions after 4.0, 3.6 and 3.6 s, and was ready after 7.2, 6.7 and 6.8. Meanwhile it answers, and waits to become a voter.
That wait keeps a rolling restart from taking every voter, so it stays.

## What it costs, and large maps

The file grows from 112 to 198 bytes a segment, or by 76%. Laying out took 8.4 of the 134 s of `map build` on four cores. A node that keeps a map in parts holds only its own regions' layouts, and a query node only two kinds.
On the continent that would be 43 bytes more than its 150, and 85 more for an owner. Of those, 28 and 70 take the place of the node's own memory.

For a new query node with eight threads that is about even, by count: 43 ns more at 1 GB/s, against 290 ns shared by eight. But ingest nodes keep whole maps. The continent would grow from 14.3 to 24.5 GB, which did not fit the machines that it ran on.
And four maps of 60 M would no longer fit the chart's disks of 50 GiB. So **layouts are stored by default only up to 32 M segments.** A larger map is served as an old one is: each node builds its own regions' layouts. `--layouts` is for those with the disk.

The default was at first never applied: the parser of options sets a flag's variable to false, which read as `--no-layouts`. No test had built a map through the command and looked. `layouts_test.py` does.

During an upgrade, a new node accepted such a map, and each node of 0.10.0 then fetched and refused it again and again. Nothing was lost, and a switch waited. `map stage` now names those nodes and stops before the upload.

I did not time searches or matching on mapped arrays against private ones. They depend on the file system's huge pages, as the rest of the map does.
