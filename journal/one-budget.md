# One budget for a query node's memory

[A budget that is charged beforehand](charged-before-taken.md) has since replaced the allowances and the overrun that are described here.

## The problem

In [the second run at 120 M segments](where-the-time-goes.md#the-second-run), every query node fetched 10 to 13 GB of the map's 14 and wrote that twice. It also took up to 7 GB more than it had planned,
which evicted the map's pages. [The first answer](room-for-pages.md) kept more room by arithmetic. This time the causes were measured.

Five query nodes with `--max-segments 8000000` shared a continent of 12 M segments in 21 regions, under a fiftieth of the platform's load, and ten times that for 35 s. All shared four cores of a Xeon VM
whose load average was 70 to 150. So sizes are sound, and times are rough. One node had a disk of its own, and printed a stack whenever it asked for a page that it did not hold.

## Why nodes had the whole map

**The guess was that calls fetch it, and that was mostly wrong.** The node had 1,342 of 1,413 MB before the first call. Its regions were scattered, and each brings 10 km of margin and the pages that it shares with others.

| Share of the map's pages | Own patches | With those that share a block | With the margin |
|---|---|---|---|
| Nine scattered regions, 43% of the segments | 49% | 68% | **86%** |
| Nine neighbouring regions, 41% | 43% | 49% | **52%** |

So the planner now deals runs of regions. At 120 M segments nodes then had 6 to 8 GB.

Of the 1,160 asks that followed, 1,156 came from matrices that fetch the roads round every point, as any with a `via` did. A replica now places such a driver and its `via`, and the node fetches only the page with the segments' records.
Where those segments have copies it still fetches the roads, as it does for a mixed fleet and with `avoid`. In 95 s the node grew by 24, 23 and 36 MB before, and by 20, 11 and 10 after, of the 71 that it lacked. What asks for the rest was not traced again.

A third way in showed only at size. A node whose first source gave no index downloaded the whole file, for minutes. Why that source gave none is not known. The download now asks others after 2, 4 and 8 s and so on, ends when one answers, and logs the reason.

## Writing once

| Option | Verdict |
|---|---|
| Only the nameless file | Not built. Every restart would fetch all its regions again |
| Mapping `ID.parts` with no protection | Not built. [A checked map must not change](steady-maps.md) |
| Cloning ranges | Not built. ext4 cannot |
| **A write lease on `ID.parts`** | Chosen. Its holder may write, and the kernel holds up anyone else who opens the file |

The node wrote 1,343 MB in each of three runs, against 2,686 twice and 1,847 once. A reader or a neighbour ends the lease, and the node goes back to two copies.
It copies held pages for at most 15 s and closes the rest, because the kernel waits only 45 s.

## Where the memory went

| MB, for 7.5 M held segments | First snapshot | In the overload | Planned |
|---|---|---|---|
| Costs, with what their heaps keep | 545 | 1,300, with up to five snapshots on the shelf | These two, 1,355 |
| The rest: layouts (193), speeds, decoded batches, scratch | 277 | 770 | |
| Held pages | 1,279 | 1,279 | 1,070 |

These are MiB. Two snapshots share few cells once probes come, long calls keep more, and the C library keeps what queued batches have used.

| Design | Verdict |
|---|---|
| A count at every allocation | Not built. It misses what the C library keeps, and every new buffer would be a leak in it |
| Taking labels from running calls | Not built. Jobs borrow their costs across waits |
| **The kernel's count, read after each staging** | Chosen. Nothing escapes it, and the stager is the only one who can give much back |

The invariant is that own memory and held pages fit the limit. A node that is over it gives back the heaps' idle pages, trims the C library's, and keeps only the oldest claimed snapshot.
The overrun then comes off the lengths, and beyond a third of the pages off the labels. It is held for two minutes, in steps of a 64th. What has just left the plan is forgiven for 45 s, or dropping one region's labels would cost the next one's.
This replaces the room for the whole map. Near slots may grow only into what the regions leave, and labels go by their recent peak.

| The five nodes' peaks of own memory, MB | First run | Second | Third |
|---|---|---|---|
| Before | 2,786 to 3,279 | 2,672 to 3,163 | 2,383 to 2,827 |
| After | 2,295 to 2,627 | 2,201 to 2,593 | 2,433 to 2,767 |

**The budget is kept only as far as there are labels to give up, and a snapshot late.** These nodes had a limit of 3,334 MB and 1,230 to 1,340 of pages, so they were still up to a fifth over it. Their regions alone filled it.
A tester (a model) saw the same on a full node of 2 M segments with many departures: 15% to 20% over, where the program before was 45% over and rising. Nothing refuses calls or sheds regions for lack of memory,
and up to 320 MB of idle holes stayed, as they were smaller than a huge page. At 120 M segments and 35% of the load, a node had 24.7 of 33.7 GB and no major faults.

## Evicted pages

They came back 4 KiB at a time, on serving threads, long after the memory was free again. While a node has major faults and its held pages would fit, it now has the kernel read the rest of each 2 MiB run that has begun to come back.
All of one node's map was evicted under load with `MADV_PAGEOUT`:

| Major faults | In the first 5 s | In the next 20 s |
|---|---|---|
| Before | 61,867; 66,412; 67,328 | 50,373; 43,945; 49,569 |
| After | 23,650; 30,252; 27,392 | 867; 4,420; 1,448 |

They come back as small pages, as before.

## What labels and lengths cost

The rule priced labels at 25 ns a segment and lengths at 15, against savings that fit this machine. Here `kestrel_bench staging` gives:

| ns a segment | Labels | With lengths |
|---|---|---|
| A sixth refreshed | 74, 84, 87 | 121, 104, 129 |
| Half | 71, 95, 93 | 155, 138, 152 |

Both together save a matching call with distances 150 µs if its drivers are spread over 3 km, as the rule assumes, but only 29 µs if they are the nearest of a dense fleet. The prices are now 80 and 40 ns.
So that small maps lose nothing, 2% of a node's threads may go to what repays only 0.3 of its work, and regions that do not change count as free.

| In turn, before and after | Staging, CPU s | All CPU s | Own memory, MB |
|---|---|---|---|
| Three nodes with all of 12 M, 23 matching calls a second for each held million, 40 s | 10.4, 8.3, 9.6; 10.1, 10.3, 9.5 | 50, 45, 44; 48, 49, 49 | About 2,380; 2,370 |
| One node with 20 M, 78 for each million, 30 s | 9.8, 8.2, 7.3; **6.1, 5.7, 6.8** | 41, 38, 39; 37, 38, 40 | 7,383, 7,350, 7,257; **6,667, 6,129, 6,333** |

**The guess that this would halve staging was wrong.** At a fifth of the platform's density the old rule also labelled little. At the higher one every region still had labels, and calls took back most of what staging saved.
The matching calls' medians were 1.3 to 3.4 ms on both sides. One window of the new program had 349 failed calls, and no other over 4; the cause was not found.

Speeds are now copied into the memory of an earlier copy. Minor faults in the second row went from 44, 43 and 48 thousand to 38, 36 and 43, together with the change above. Counting changed speeds by bytes was 2.2% of staging, and now goes by words. Neither was timed alone.

## What stands in the way

- **Staging is not at 3 cores.** At 120 M segments and 35% of the load it took 1.4 cores a node, with labels for most regions. [Its kernels are near their limit](staging-cost.md).
- The rule overrates the platform's calls up to five times, as it does not know how far apart their points are. It should weigh that, or the calls' measured time.
- Zeroing pages was 26% to 42% of staging in that profile. It was taken while a node went from 3 labelled regions to 11, so it is probably the cost of first labels. No steady profile was taken.
