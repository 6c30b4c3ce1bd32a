# Calls that fail with no fault

## The problem

On a split map, no single matching call failed at 46% of the query nodes' cores, but at 66% one in 240 did, and 14% of the `Place` calls. A cluster that is to carry its load with a zone lost needs nodes that answer everything at 85%.

All runs are of `bench/split_map` on a generated map of 6 M segments, with two or three query nodes of one core each. The load tool logged the phases of every matching call, and `perf record -e cpu-clock` sampled the nodes' cores.
Builds of other programs took up to half of those cores at times, so like runs differed by a third and more. Where it could be done, a change was therefore switched on and off every 2 or 4 s within one run.

**The failed calls came in clumps of about a second.** Each had given up two tries of 80 ms, and the nodes' own phases showed little of that time. A clump began on one node, and its retries and passed calls then filled the others.

## The causes

| Cause | How it showed | Remedy |
|---|---|---|
| **1.** Once the [kept placings](kept-placings.md) first paid, a few calls wrote all over the table's other 60 MB. Their serving thread waited while the kernel cleared 30 huge pages, at 6 ms each on this virtual machine | In seven runs, 15 to 260 matching calls failed in the first seconds of the load. Two of them were profiled, and a node's serving thread had spent about 180 ms in `init_pages_in_batches` just then. It happens once in a process's life, when drivers' fixes first come again often enough | The stager takes the pages, and calls keep to the sample until then |
| **2.** Niceness is a weight, not a rank. Beside a round, `Place` and staging at nice 5, a serving thread is sure of only half of its core. At two thirds of the cores it needs nearly that | With two nodes at 67%, 293 matching calls failed in one second in which labels were first made during a round. Yielding was switched off just then. A run that yielded throughout had both cores full for 7 s there, and repeated no matching call | Long work yields its core, unless it has fallen short of its own share |
| **3.** All of a round's bodies were decoded at once in the lane of `Place`, and ahead of it. They then waited for their turn in several times their size | At 79%, `Place` had a median of 5 ms and a p99 of 78 to 264. Batches were refused for lack of memory | They are decoded in the batches' own lane, when their turn comes |

The first runs that showed the failures were not profiled, so we do not know which of these they met.

### Yielding

`let_calls_in` had only made Linux look sooner whose turn it is. It now calls `sched_yield`, which on Linux 7.3 costs the thread the rest of its slice. A thread counts how far it has fallen short of the share that its niceness gives it beside one serving thread.
At 250 ms it stops yielding until it has caught up. So a lasting overload divides the cores as before, after about a second, and staging cannot starve. Beside a thread that never slept, one that yielded got 0.98 s for the other's 4, and 0.23 s without that count.

| Yielding off; on, in turns within one run | Matching p99, ms | p99.9 | A round's batches, median from their sending |
|---|---|---|---|
| Three nodes at 78% | 26.0; 17.9 | 46.6; 29.7 | 518; 614 |
| Two nodes at 67% | 9.7; 5.9 | 18.2; 14.7 | 329; 348 |
| Two nodes at 79% | 18.2; 7.8 | 43.4; 14.8 | 568; 545 |

Those runs yielded at every look, and so to any neighbour too. In one pair of runs with trips and tables through the library, that raised the tables' p99 from 78 to 166 ms and the rounds' from 369 to 596.
So a thread now yields only on a core where a serving thread is in the middle of a turn (`CallsAtWork`). That version was not switched within a run. An older kernel was not tried. We expect a yield to gain less there.

| Not chosen | Why |
|---|---|
| A greater niceness | It [starved rounds and `Place`](ranks-across-nodes.md#lower-priorities-did-not-help), and a thread cannot take it back |
| Sleeping while a serving thread on the same core is in the middle of a turn | Not built. The core would idle for the rest of each sleep |
| A lane of its own for `Place`, with more weight | Not built. A flood of `Place` would then take that weight from matching calls |
| Small pages for the kept placings, or taking them at the start | Not built. The first leaves the faults with the calls, and the second costs every small node 64 MB |

### Decoding in turn

Two nodes got 3,400 single matching calls a second and as many in rounds, with remedies 1 and 2. Each column is one run of 30 s, and the first seems to have met more of the other programs.

| | Decoded at once | In turn |
|---|---|---|
| The nodes' cores that were busy | 90% | 78% |
| `Place` calls that failed, in the three windows | 38, 51, 29 | 0, 0, 0 |
| Their p99, ms | None | 35, 12, 12 |
| Calls of rounds that were refused | 2,600, 3,000, 3,200 | 0, 0, 0 |

Only [bodies that are surely a round's](bugs/load-short-batch-waits-for-long-one.md) are decoded in turn, and none in JSON.
A batch that is only to be passed on now waits for its turn on the first node too. It then [goes by its age](batches-in-order.md) on the second, so it does not wait twice.

## All three together

This is another map, of 15 M segments, on two nodes of one core. They got 1,900 single matching calls a second, as many in rounds, and 395 calls of `Place`. Each column is one run of 60 s from a cold start, and its times are of the last 30 s.

| | Without the remedies | Yielding at every look | As shipped |
|---|---|---|---|
| The two nodes' cores that were busy | 100%, 99% | 88%, 73% | 84%, 67% |
| Single matching calls that failed | Over 5,000 | 0 | 0 |
| Their p99 in the worst 10 s, ms | None | 100, mostly the tool's own lateness | 17 |
| Calls of `Place` that failed | Over 6,000 | 0 | 0 |
| A round's batches: median; p99, ms | 2,617; 6,107 | 646; 1,862 | 554; 1,644 |

Without them the retries kept both nodes full, and they had some major page faults too. At 1.3 times this load the nodes are overloaded either way, and calls of all three kinds fail.
Nodes of more than one core were not tried.

## What it costs

Large calls may pay for it. With trips, routes and tables through the library, on two nodes at 55%, each program ran once and no call failed. The second run took 7% more CPU for the same calls, which is within the noise.

| Median; p99, ms | Without the remedies | As shipped |
|---|---|---|
| Single matching calls | 0.4; 3.5 | 0.5; 3.0 |
| Single trips | 0.2; 3.1 | 0.3; 2.6 |
| Tables | 19; 78 | 31; 129 |
| A round's batches | 147; 369 | 187; 394 |
| Batches of trips | 4.0; 306 | 4.8; 382 |
| `Place` | 2.9; 38 | 3.3; 57 |

Tables come at the same instant as a round, and used to run while its bodies were being decoded. That may be why they are slower, but it was not traced.
