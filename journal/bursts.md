# Bursts of matching calls behind tables

Dispatch sends half of its matching calls in batches at a tick, together with its tables. At [a quarter of the continent](continent-load.md#on-one-machine) those
batches took 320 to 410 ms at p99, as long as the tables did, against an aim of 250. Both were large calls, which waited in one line for each thread, first come
first served. At half of the load the limit of 64 for each line refused calls, though most took a millisecond.

| Option | Verdict |
|---|---|
| Cut batches into slices on the threads that read | Not built. Single matching calls would wait for a second of work at each tick |
| One line for all threads, ordered by kind | Not enough alone. A batch that has asked another node goes on in its own thread, where a table may have begun |
| That, and threads of their own for batches, to which the tables' threads give way | **Chosen.** The kernel interrupts the table |

Batches of trips give way to those of matching calls for 200 ms, so neither starves. A line that moves may be eight times as long as before.

3e586a39 and b610c311, which differ by this change alone, ran in turn on 32 idle cores: `bench/one_machine --case continent --scale 0.2 --via library --seconds 14`,
on 4 M segments, with three query nodes of six threads. No call failed, and none of 144 answers differed from Dijkstra's.

| p99, ms | Before | After |
|---|---|---|
| Bursts of matching calls | 180, 243, 197 | 117, 174, 237 |
| Tables | 128, 131, 159 | 93, 162, 87 |
| Batches of trips | 136, 151, 153 | 147, 153, 195 |
| Single matching calls | 3.2, 3.8, 4.2 | 2.5, 4.5, 3.7 |

**That shows no gain,** as the ranges overlap. With cores to spare, tables end before the bursts do, so my guess that bursts mostly wait for tables was wrong there.
It was not timed with few cores or a split map, where the order should matter more.

## A share for each node

A node sends a batch's calls for regions that it lacks to their replicas. It sent one *share* for each region. On [the whole continent](continent-load.md#the-first-whole-run)
a batch of 100 calls so became 22 shares for three nodes: 19,200 a second at 30% of the load. Each wakes a reading thread and a batch thread, and both ends again on its way back.

A large batch now sends one share to each node. If that fails, or half of the time passes, each of its regions is asked alone, so a lost region still fails only its own calls. A test counts the shares; the gain in CPU was not timed.

## Parts from the library

The library sent up to 64 large calls to its home team before it used another, so one node's threads did a whole burst. It now goes on to the next team at two. That was not timed.

It also splits a large batch by node, which saves the hop. Parts that a switch leaves on the older snapshot are asked again. If they differ twice, or one fails, the batch goes whole as before.
Three nodes of one thread shared 30 M segments, with no labels, and got 4% of the continent's batches and tables on four busy cores. Old and new callers ran in turn.

| | Whole | In parts |
|---|---|---|
| Cores of the nodes' reading and batch threads | 1.30, 1.29, 1.30 | 1.16, 1.18, 1.18, 1.10 |
| Cores of the caller | 0.26, 0.24, 0.26 | 0.30, 0.31, 0.30, 0.29 |
| MB/s in the network | 6.8, 7.2, 7.0 | 4.9, 4.9, 5.0, 4.8 |
| Bursts' p99, ms | 487, 369, 482 | 524, 361, 403, 369 |

So it saves the nodes a tenth, of which the caller pays back a third, and shows no gain in the bursts' time. The new caller also drew its bursts in smaller steps.
At first a node took a small part for a small batch, and answered it on the thread that had read it. With saturated nodes, single matching calls then had a p99 of 33 to 99 ms, against 5 to 6. Parts now say what they are.
