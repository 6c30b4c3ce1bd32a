# Batches, gathering, and a load tool that is on time

Half of a trip's CPU and a third of a route's was transport, and a burst of calls paid it for each. The aim was a trip in a batch at 0.35 of
0.8.0's single call, a route at 0.5, and a matching call with hints at 0.35.

## What a batch gains

`bench/calls` on the 20 M map and 32 idle cores, in turn with 0.8.0, at commit 880661c5. Its lead was cut to 10 s and its warm-up to 4 s. Figures are
µs of the answering threads, in three runs.

| | 0.8.0, alone | In a batch | Ratio of medians | Aim |
|---|---|---|---|---|
| Trip, 64 together | 29.7, 25.5, 31.6 | 9.0, 9.6, 21.1 | 0.32 | 0.35 |
| Route, 21 together | 52.9, 45.0, 51.0 | 25.2, 26.4, 29.4 | 0.52 | 0.5 |
| Matching call, 8 together, the drivers with hints | 104, 92, 103 | 63, 63, 68 | 0.61 | 0.35 |

With staging and labels counted, the ratios are 0.33, 0.51 and 0.65. Something disturbed the third run, whose single matching calls took 1,046 µs against
96 and 89; it was not traced. Every sample equalled Dijkstra's.

What is left is mostly the search. In a profile of decoding, answering and encoding in one process, it was 64% of a trip and 62% of a matching call with hints.
Placing was 15% and 5%, protobuf and `malloc` 14% and 21%, and the jobs and ages 7% and 5%. So the matching search alone is about 0.38 of 0.8.0's call, and
only a faster search can meet that aim.

| Step, in turn within one process on a busy machine; medians of 1,001 and 301 rounds | Trip | Route |
|---|---|---|
| Placing 64 points together, and not each call's two | 0.91 | 0.95 |
| Then loading all trips' leaves, blocks and tables, step by step (`Search::expect`) | 0.97 | 0.98 |
| Not kept: also their floors; and their likely columns | No more; 1% to 3% worse | No more |
| Not kept: prefetching the segments that a target's copies are read from | No gain | No gain |

We had expected a third from overlapping the searches' misses. As with [fibers](trips-and-routes.md), one search seems to keep the core's misses busy already.
Replies on an arena could save at most half of `malloc`'s 6%, and were not built. Single calls got no faster.

## Across regions

Sending each foreign call's pieces would let one batch put 10,000 urgent pieces on other nodes. So the calls of a region that is not held go to a replica as
one *share*, which names the snapshot. Only calls that cross regions use pieces, 16 at a time. If a replica has dropped the snapshot, the whole batch starts again.

A batch of over 64 trips' work is a large call, and a body of over 48 KiB is also decoded on those threads. Of the 98 to 143 ms that 1,000 matching calls took,
2 to 7 were on the threads that answer matching calls, which read and write its bytes. Beside batches of 2,000 matching calls in JSON, single ones had a median of
0.52 ms against 0.50, and a p99 of 6.3 against 3.4, in one run on four busy cores.

## Gathering

| Option | |
|---|---|
| Above the balancer, with a batch hedged and retried as one | Not built. Its calls would share a place at the gate, a choice of node and every failure |
| Under the balancer, with only the attempts of one turn merged | Chosen for C++. No rule of the balancer changes |
| Waiting while three requests are under way, for at most 1 ms | Chosen for Python, whose threads have no turn in common |

A gathered call that needs a second node would hold up the others, for a whole deadline if that node is silent. So the node gives it `aborted`, and it goes again alone.
With 60 calls in flight, no call failed when each of three query nodes was frozen in turn and one was killed; the slowest matching call took 28 ms. Nor did any in a
cluster with two query nodes of 0.8.0.

## The load tool

At a tenth of the mission load the tool took over 30 µs a call. Half was the kernel, and no function of its own had over 6%. So it was hardly made cheaper.
Matching calls got a thread and connections of their own instead, and the other threads nap for 0.2 ms.

`bench/one_machine --seconds 40` on the same machine, with both tools against the cluster of 880661c5. Figures are the matching p99 in the worst 10 s, in ms.

| | 0.8.0's tool | This tool | A bare echo beside this tool |
|---|---|---|---|
| 1,000 HTTP clients | 491, 113, 164 | 53, 25, 32 | 9.1, 8.9, 6.0 |
| The library, one run: the first window; the worst of the others | 3.6; 2.1 | 14.7; 2.4 | 3.5 |

Through the library the tool's lateness is 0.7 ms at worst, and hides nothing. No call failed, and the cluster had 10.6 busy cores, 5.5 of them in query nodes. The first
window is probably slow for lack of labels.

Through HTTP the aim of 3 ms is missed. The tool used 5 of its 6 cores, and its trips' threads were 180 to 470 ms late. 140,609, 138,282 and 3,893 trips and routes failed, and
no matching call; in the first two runs the host took nearly 4 cores. The old tool failed 30,874, 3,377 and 6,570 trips, and 7 matching calls. More cores for the tool (`--load-cores`) were not tried.
