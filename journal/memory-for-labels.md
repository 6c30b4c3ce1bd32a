# Giving labels the memory that is free

## The problem

A node's budget was 400 bytes for each of `--max-segments`. The planner fills that with copies, as each region is to have three, so a node that shared a map had no labels while a third of its cgroup was unused.

The figures are from `bench/split_map` on a continent of 6 M segments: three query nodes of one Xeon core, each with up to 2.8 M segments and a cgroup of 1,700 MB. The machine's load average was 30 to 60, and like runs differed by up to two fifths.
No sampled answer differed from Dijkstra's in any run.

## What labels and lengths save and cost

`kestrel_bench platform` was run on 15 M segments with each of the three levels. These are µs a call, from the second of two turns.

| 50 drivers with hints | No labels | Labels | With lengths |
|---|---|---|---|
| Times alone | 54 | 38 | 36 |
| With distances | 84 | 76 | 50 |
| With distances, and nine drivers with a `via` | 278 | 207 | 102 |

As served, with memory for everything, the search took 0.41 cores with no labels, 0.35 with labels, and 0.21 with lengths too, in one profile each.
**The guess that labels save several times as much as lengths was wrong for a platform's calls.** Both take about as much memory, and the search from leaf to leaf needs the lengths.

| In a running node, for regions of 90,000 to 330,000 segments | Measured | The rule had | It has now |
|---|---|---|---|
| Making labels, ns a segment | 14 to 47, at 0.35 to 0.47 for each byte of their bound | 80 | 0.45 for each byte of the bound |
| Making lengths, ns a segment | 10 to 40, with a fifth of the blocks changed | 40 | 1.5 for each byte, times the share that changed |
| Two snapshots' lengths, as a multiple of one | About 1.25 | 2 | 1, and the share that changed |
| Saved for each `via` | 7 µs by labels, and 9 by lengths | Nothing | 5 and 9 |

The share that changed is that of the region's costs, which are made first. So lengths are still charged before they are taken.
A region whose labels had gone was also charged their bound again, which is 1.4 to 3 times their size. Its size is now remembered.

## Where more memory comes from

| Design | Verdict |
|---|---|
| The cgroup's limit as the budget | Not built. Nodes that share a machine or a cgroup would each take all of it, and `--max-segments` is how they are kept apart |
| An option for the budget | Not built. The default would stay wrong |
| Fewer copies | Not built. Copies for speed already stop at 70% of a node's room. Those beyond that are the three that faults need |
| **A loan to labels alone, of what nobody uses** | Chosen. Labels can be dropped at any moment, and no call fails for it |

`spare_memory_bytes` takes the tightest of the machine and its cgroups. Mapped files count as used, so no neighbour's map is evicted, and other processes keep room to grow by a quarter.
Each process gets the part of the rest that its own allocations are of all. Those parts add up to one, so nodes that all borrow at once still fit. It is measured four times a second.
The first version also kept a sixteenth free. The budget does that already, so it went.

Another process in a node's cgroup of 1,989 MB took 900 MB within 5 s. The node's 364 MB of labels went within two seconds of the memory running short, nothing was killed, and all were chosen again 2 s after that process had ended.

The budget's invariant is as before, but for the labels' part within the loan. The random test of the budget now varies the loan too.

## Who gets it

`choose_labels` sorts labels and lengths together by what they save for each byte. Lengths that are the better of the two bring their labels along.
Its random test checks that the choice fits, and comes to rest under steady calls. That found a cycle in the first version: the subsidy was counted as all the work of what did not pay, so it depended on the order. It is now the loss.

| Each change, on the code before it | Matching calls for a query core | A round's batches, median ms | Labels on a node, MB |
|---|---|---|---|
| Before | 860, 808, 831 | 266, 300, 315 | 0 |
| The loan | 1,073, 751, 825, 934 | 159, 323, 267, 227 | 127 to 263 |
| And the new prices, charges and choice | 1,030, 1,023, 1,063 | 178, 201, 203 | 161 to 238 |

So the two together give about 1.25 times the calls for a core here, and the runs are too noisy to divide that well. Staging rose from 0.04 cores to 0.08.
Only about 60% of the regions had labels, as such a small node has 230 bytes of pages for each segment, and 190 MB that do not depend on the map. All fit at 700 bytes a segment.

On 15 M segments with 600 bytes a segment, every region with calls had labels and lengths, in 650 MB a node. That run's traffic node was short of CPU, so snapshots changed little.
With 480 bytes a segment and a smaller fleet, one to four regions of a node had labels, and the three programs gave 756, 679 and 871 calls for a core, in one run each. That is within the noise.

## Coming back

- What requests, answers, kept snapshots and the base have needed is remembered for 30 s, which is two of the longest periods. It was 120 s, and 45 for the base. Metrics keep their 120 s.
- Idle pages and the C library's heaps were given back only while the node was tight. Once the labels had gone it no longer was, so what an overload had taken stayed. They now also go while labels lack room, and the heaps are trimmed for that only once they have grown by a 32nd of the budget.
- Labels that a late snapshot lacked are made with the next one, and not after it. Labels serve on while their lengths are added, if the region has not changed.
- Labels that are on their way out no longer count as a part of the base. That lowered the share for the next choice.

These have unit tests, but for the second, and none was timed alone. With room for all labels, four times the calls for 25 s cost no region its labels.

## What stands in the way

- **On a tight node, labels still do not all come back.** At 560 bytes a segment they had 170 MB before ten times the calls, and about 50 MB a minute after.
  In a second such run, the C library's heaps had kept 27 MB more, the slabs 8, and the heaps of costs 25, in holes smaller than a huge page. Labels get what is left, so they bear all of that.
- **A node that its regions fill, with no memory beyond its budget, gains only by the better choice.** Pages, costs and the rest take 300 to 400 of its 400 bytes a segment, and labels with lengths about 130.
- Departures still come before labels, so an overload beside them is met with none.
- A call that touches several regions is not counted towards any region's labels, and the rule does not know how far apart a call's points are.
