# Maps in parts

Every node fetched, copied and checked the whole map. The [continent's](continent-map.md) has 14.3 GB, and a query node 16 GiB.
A node that fetched its first map even kept it twice, at `--map` and in its folder.

## Options

| Option | Verdict |
|---|---|
| A file for each region, and calls split so that no node reads another's roads | Not built. Placing, closures, steps, `Match` and the carry-over all follow roads across borders for no fixed distance, and each slip would be a wrong answer or a crash |
| A sparse file, with checks at the call sites | Not built. A hole reads as zeros, so a missed check is silent |
| `userfaultfd` | Not built. Containers forbid it by default |
| Pages that the processor cannot read until their hash has matched; a touch waits for a fetch | **Chosen** |

So correctness rests on one class, `PagedFile`, and all else only decides what is fetched early:

- The *index* is derived from a whole, checked file, so the map's format is unchanged and old maps work. It has a hash for each page, the pages of
  each 8,192 segments, and what opening a map used to find by reading all of it. A new section is shared out if it has a record for each segment,
  junction or road, and is otherwise common.
- Pages are 64 KiB or more, so that a map has at most 28,000. Each can be a mapping, and Linux allows 65,530.
- The file of parts has no state. Every start checks what it finds, so a crash or damage needs no rule.
- Calls ask before they read, and wait off their thread, so that a lost source fails that call alone. `kestrel_map_waits_total` counts the
  touches that nobody asked for. Such a thread stands still until a node gives the page.
- Nodes on a machine share files by hard links, and lock the ranges that they use, so that none makes a hole under another.
- Maps up to 256 MiB stay whole on every node. Little would be gained, and any node can then give back a map that the others have lost.

## Wrong guesses

**That far pages would be few.** One trip in a hundred of the load ends anywhere. At first a node fetched all about the roads at that end and
along the route. After ten seconds of 730 calls a second it had grown from 960 to 1,381 MB, and after 138 s and a switch it had 4.7 of two maps' 7.1 GB.
Now a replica places the far point and returns a hint, and a route fetches only segments, roads and points. The same ten seconds then took it from 1,015 to 1,093 MB.

Those three sections are 36% of a map, and on the whole continent a node had 13 of 14.3 GB after a minute, and thrashed. There were four ways in:

| Cause | Now |
|---|---|
| Routes were drawn by the node that answers | Each replica gives its stretch's points, length and tolls. Routes that need their segments still fetch |
| A far target's page said whether it has copies | The index lists the copies, which takes it from 1.7 to 3.0 MB at 30 M |
| Any page that was there was used, so a region that had left was never dropped | Only held pages count as near |
| If a replica was too busy to place a point, all the roads round it were fetched | The call fails |

Four query nodes shared 30 M segments, under a fiftieth of the continent's calls for 20 s, once each. One of them grew by 185 MB before, and by 0.13 MB after.
It starts with 1,357 MB for two of eight regions, of which 20 are common to all nodes, so the margins are dear. Timed rules also make owners read the turns at every gate of the map.

**That huge pages need `MADV_HUGEPAGE`.** With it, touching a page that the kernel had dropped read 4 MiB, and with `MADV_RANDOM` beside it 2 MiB. With `MADV_RANDOM` alone it reads 4 KiB,
and what the cache has as a huge page is still mapped as one. `pread` makes none, so a stored run is first read through a mapping aside. A node with all of 20 M segments
has 2,263 of its 2,270 MB in huge pages, and the one above 62%, as runs at the edges are not full. What has once been dropped comes back in small pages.

**That a segment takes 280 bytes.** On the continent it takes about 200, and 150 of the map, so labels were given the map's room. They now count 340, and a node's default limit 400, not 360.

**That a layout could wait for its own pages.** The wait throws if the region moves away. Thrown in a TBB task, that silently cuts short the loops of the
regions beside it, whose half-made layouts were then kept. That crashed nodes on the whole continent. The wait now comes before the tasks.
A layout beyond the limits and a full heap throw too, so the loops round those keep a throw until all tasks have ended.

**That a folder could serve as a lock.** `kestrel up` locks the same one, so its nodes waited a minute.

## Measured

`bench/node_start`, one run each, with the whole cluster on four cores that builds were also using. So times are rough, and sizes are not.
Nodes start with an empty disk and fetch over loopback. Only the old nodes at 30 M were given the file, which spared them a download and a second copy.

| MB and seconds, before → after | Disk | Map in memory | Until it serves |
|---|---|---|---|
| 12 M segments (1,413 MB): query node, 1 of 3 regions | 2,827 → 757 | 1,441 → 784 | 13.8 → 8.8 |
| Traffic node, 1 region | 2,827 → 757 | 1,441 → 785 | 19.4 → 4.3 |
| Ingest node | 1,413 → 1,414 | 1,444 → 33 | |
| 30 M (3,550 MB): query node, 2 of 8 regions | 3,550 → 1,311 | 3,578 → 1,338 | 35.8 → 13.7 |
| Traffic node, 2 regions | 3,550 → 1,311 | 3,579 → 1,339 | 13.2 → 5.4 |
| Ingest node | 3,550 → 3,552 | 3,577 → 31 | |

Memory is `RssFile`, of which the program is 30 MB. The margin round a region has since grown from 6 to 10 km, for matching calls with far drivers. That took one region from 960 to 1,015 MB.

A switch at 30 M, with 12 nodes on those cores, took 6 s to stage, without the upload, and 46 s to switch. The second map differed in one name. None of 730 calls a second failed
within its 3 s. A query node then had 2.4 of the two maps' 7.1 GB, and a traffic node had read 3.0.

At 12 M, one query node was killed three times while it fetched, and another had room for 80 MB. None of 281 calls then differed from Dijkstra.

## Under overload, and when all start at once

Far pages still came in when a replica was silent, or failed one call of the batch that places far points. The node then fetched about 9 MB round each point.
Three starved nodes shared 30 M segments, and in 20 s two of them grew by 157 and 217 MB. Any passing failure now fails the call, and in 60 s they grew by 0, 0 and 1 MB. Each is one run.

A cluster that starts needs the continent's 14.3 GB five times or so, and drew nearly all of it from three ingest nodes. A node now asks the region's other holders and its owner first,
and begins at a random page, so that they have what it lacks. The common pages no longer wait for a turn, as a node cannot join without them. The gain was not measured: on one machine the cores are the limit.
