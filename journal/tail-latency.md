# The matching call's tail

## The problem

On separate machines the matching p99 was 9.3 ms in the median window, against a target of 5, and the network hid why. On
one machine the load tool fell behind. [Scale-out](scale-out.md#on-one-machine) has the closing figures. Unless marked,
those here are from 32-thread Zen 3 VMs under the mission load at 20 M segments.

## Getting a figure at all

| Cause | How we knew | Remedy |
|---|---|---|
| The tool waited for a core, though a quarter of the machine was idle | Its own lateness was half of the p99, and fell from 4.0 to 0.3 ms when it had 6 threads to itself | `bench/one_machine` pins it |
| The first second was always 80 to 200 ms late | The lateness was the tool's own. A loop of `dup` in a threaded program stalled for 17 ms at file 256 and 32 ms at file 512, where Linux doubles its table | Every loop grows the table first. Nodes accept connections the same way. The first second's p99 is now 6 to 15 ms |
| The host took our cores | One variant had 8 ms in windows with no steal time, and 28 ms over all windows. One whole comparison was lost to it | Variants take turns of 6 s on one cluster, and steal is reported |
| Drawing a place is a chain of cache misses | A third of the tool's profile | Places are drawn in bulk, a step at a time for all, which halved that share |

The tool's threads also shared each gauge's lock, and wrote the record themselves. We changed both without having seen
either stall.

The tool did not become much cheaper: 4.6 cores fell to 4.2, and the simulator's 2.0 to 1.8. Two fifths of what is left
is the kernel, for a wake-up every 100 µs and packets of a call or two, and waking less often would add to every time
measured. Eight threads cost 5.6 cores where five cost 4.2. mimalloc saved nothing that showed, in the tool or the nodes.

## What was in the tail

A server thread is 60% busy, and reads up to 16 trips and routes from a connection at once, at 75 µs each. A matching call
waited behind them, and then for a core: the server threads spent a sixth as long runnable as running.

Our wrong guess was the staging of snapshots: fresh pages, the mmap lock, freeing the old one. A stager's thread mostly
showed no page faults at all, and the server threads about ten a second. So we did not build paced staging. It did cost
twice the CPU that it should have, [below](#the-cpu-of-a-call), and whether it explains the swaps' p99 on separate
machines is still unproven.

## Designs

Each had 25 windows of 1 s, in five turns on one cluster, at commit 4b93668 with `experiments/tail_designs.patch`.

| Design | Matching p99 in the median window, ms | In the 9th decile | Routes' p99, ms | Query nodes' cores |
|---|---|---|---|---|
| One connection and one loop for all calls | 4.7 | 8.5 | 4.0 | 11.3 |
| The loop queues trips and routes, and polls its sockets after each 100 µs of them | 3.6 | 5.6 | 5.0 | 11.9 |
| **Express threads:** matching calls have their own connections, served by a twin of each loop | 2.7 | 3.7 | 3.8 | 11.8 |
| Express, and hedges after 2 ms in place of 4 | 2.7 | 4.2 | 4.2 | 11.7 |
| Express, and other calls hedge after 12 ms | 2.8 | 4.6 | 3.9 | 11.8 |
| Express, and traffic and ingest nodes at nice 10 | 2.3 | 4.3 | 3.1 | 11.9 |
| The same, and the other loops at nice 4 and staging at 10 | 2.0 | 3.2 | 3.4 | 12.0 |
| Express, but the load tool shares the cluster's cores | 8.0 | 24 | 8.3 | 11.8 |

Express threads were chosen. They are mostly asleep and have the shortest slice, so the kernel runs them first, which
no ordering within a busy thread can arrange. Queueing within the loop needs nothing of the client, but it hides the long
turns by which a node knows that it is overloaded.

The nice levels were faster still, and were left out. They would let any neighbour on the machine starve staging and
acknowledgements, which carry promises, for 0.7 ms below a target that the median window already meets.

A connection changes threads before it is read from, because a TLS session cannot move. So the server peeks at the first
bytes for a mark, which is a header or an ALPN offer. A second port would have needed configuring everywhere.

## The CPU of a call

Fewer busy cores shorten every queue. These were timed on a busy Zen 5, the searches with the variants alternating call by
call, and with AVX-512 turned off for the AVX2 figures.

| Change | AVX-512 | AVX2 | Kept |
|---|---|---|---|
| Floors: a climb skips rows by four lower bounds each | Trip 29.6 to 22.7 µs, route 64 to 55 | 26.4 to 21.8, and 56 to 50 | Yes |
| Prefetch the line that a row's last vector reaches into | Route 69 to 60 µs | 50 to 48 | Yes |
| Customize without masked stores, which AMD's AVX2 has in microcode | No change | 113 to 81 ns a segment | Yes |
| Avoid Highway 1.0's `Compress`, which under g++ copied a table of 1 KB in every call | Not affected | To about 50 ns | Yes |
| The two climbs bound each other (`experiments/tighter_limits.patch`) | Trip 23.9 to 22.7 µs, route no change | 31.5 to 29.2 | No: 2% of a node, for a subtler proof |
| Prefetch a small subtree's cells whole | No change | No change | No |

We counted before building the floors. A trip's climbs read 67,000 words. One bound a row would leave 29,000, four 23,000
and sixteen 19,000, and an oracle 17,000. A bound for each cache line, read best first, would leave 11,000, but at a second
dependent miss in every cell.

Of 17.4 busy threads at commit 3370c63, trips and routes took 10.6, matching calls 1.4, staging 1.0, traffic 2.2, and ingest
with etcd 2.2.

## On separate machines again

Every few seconds the load tool was 3 to 13 ms late at p99, and the matching p99 rose with it. The cause was `verify` on
the same machine, although it ran at nice 19: without it the tool is 0.3 to 0.5 ms late in every window. It now runs on the
drivers' machine. A bare round trip to an express thread is timed beside the calls, and is within 1 ms of their p99.

Windows with a swap stay slower on nodes of two cores. Staging in the idle class, with a 100 µs slice, or at nice 19 changed
nothing: six windows each had 4.0 to 6.0 ms, as did nice 5. The host takes such a machine's cores for 15 to 20 ms whenever
both are busy, so no order of threads inside it can help.

## Under the continent's bursts

At [a quarter of the continent](continent-load.md#on-one-machine) single matching calls had a p99 of 11 ms through the library, and 4.4 ms over HTTP/1.1. I expected long slices of other work.
But on a split map 1% of the reading threads' CPU went to turns of over 1.6 ms, and none to one of over 3.2. `perf record -e sched:sched_switch` showed what they did wait for.

| Cause | Remedy |
|---|---|
| A batch thread woke a reading thread while it held the mailbox's lock and Asio's. The reader took its core, and slept on those locks until the batch thread, which yields to others, ran again | Other threads wake a loop by an `eventfd`, with no lock held |
| A reader that had lost its core to a batch got it back only at the kernel's next tick, every 4 ms | Batches, tables and staging read their thread's CPU clock every 200 µs, at which Linux decides anew |
| The library put up to 16 requests, of five matching calls each, on one connection. One reader of three did 81% of the work | It also goes on to the next connection at 4 KiB of unanswered requests |

One node of two threads on two cores got 4% of the continent's calls at 12 M segments. These are single runs of 16 s, on a busy machine.

| | Waits of over 1 ms for a lock | Behind a batch | Matching p99 in windows of 4 s, ms | The tool's own lateness |
|---|---|---|---|---|
| Before | 74, up to 18 ms | 93 | 3.5, 3.4, 3.8, 12.5, 6.9 | 0.9 to 4.0 |
| The first and third remedy | 3, in the C library | 71 | 4.8, 3.9, 8.8, 3.9, 3.5 | 1.1 to 3.4 |
| All three | Not among the eight longest causes | 4 | 4.1, 3.4, 2.2, 1.5, 1.6 | 0.8 to 2.5 |

The third was not timed by itself. For the second, a thread with 4,000 jobs of 80 µs a second shared a core with two busy ones, three times each, on Linux 7.3:

| The busy threads | The jobs' p90, ms | p99 |
|---|---|---|
| Nice 5, as before | 2.5 to 2.6 | 5.5 to 6.3 |
| With slices of 500 µs | 2.3 to 2.4 | 5.2 to 5.7 |
| Nice 10 | 0.3 to 0.4 | 5.3 to 5.9 |
| The idle class, in which any neighbour starves them | 0.2 | 1.0 to 2.3 |
| `sched_yield` every 150 µs, which forfeits their slices to any neighbour too | 0.2 | 0.3 to 0.4 |
| **Reading the thread's clock as often** | 0.3 to 0.4 | 0.6, 0.6, 2.3 |

Ingest and traffic nodes do not let calls in so, which matters only where they share a query node's cores.

## Still open

- Some windows still miss, and we have not shown why. In those runs the load tool is late too, on cores of its own. One
  of the two had much steal time, and the other hardly any.
- In one closing run 1,371 trips and routes failed. Their error was not kept.
- Express threads served only the library, and [a queue in the loop](grpc.md) has replaced them.
