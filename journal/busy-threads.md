# Few, busy threads, and what else a call costs

## The problem

At the mission load, 0.10.0 took 9.6 cores through the library and 14.3 from HTTP/1.1 clients, where 6.5 and 10 were wanted. On the continent, thinly spread calls cost more than all the matching.
A node gives each new connection to the loop that has fewest, so all its threads are a little busy. Each call then pays for a wake-up and for cold caches.

**Shared threads were later [taken out](#taken-out). They saved about a tenth of a lightly loaded node, and nothing on crowded cores. That does not reach those targets,** and the whole mission load was not run again.

All figures are from five cores of a shared Xeon VM at load averages of 60 to 150, whose host took about 10% of the time when we looked. The map has 2 M segments, and the calls are the mission's mix unless marked.
A time is the CPU of a query node's answering threads over the calls answered, in windows of 2 or 3 s. Variants that took turns differed by 10% from one window to the next.
So most ran *together*, each with its own cluster and load on the same cores. Each list has all of a comparison's windows, and places in two lists correspond.

## Where a call's time goes

At 22,000 calls a second on three threads, a call over HTTP/1.1 took 44 to 52 µs. The kernel had 27%, the C library 7% and protobuf's 2%. No function of the transport had over 1.1%.
Through the library the kernel had 14%. Over gRPC it had 15%, and nghttp2 11%. Reading a matching call's JSON is 7% of that call, and 5% with hints and distances. Reading its protobuf is about 2%.

### The floor

[An echo server](../experiments/echo_floor.patch) answered calls that came at random on many connections. These are µs a call, in two runs.

| Calls a second; nap | With Asio's system calls | One `recv`, one `send` and epoll | io_uring |
|---|---|---|---|
| 8,000; none | 18.7, 20.2 | 20.4, 17.8 | 19.4, 18.6 |
| 8,000; 500 µs | 15.4, 15.3 | 13.8, 13.7 | 16.3, 15.5 |
| 24,000; none | 12.9, 12.5 | 13.2, 11.8 | 14.5, 12.9 |
| 24,000; 250 µs | 11.3, 11.1 | 10.7, 11.9 | 11.6, 11.9 |

So 145,000 calls a second, each in a packet of its own, need 1.6 to 2.9 of these cores before anything is parsed. The kernel's share of a real call is at that floor.
A reactor of our own would save at most 1.6 µs, and io_uring nothing. What differs most is how busy the thread is: at 8,700 calls a second, six threads took 77, 74 and 77 µs, and one took 54, 57 and 55.

## Designs

| Design | Verdict |
|---|---|
| Fewer threads, by `--threads` | The most gain, but the node then has no cores for a burst |
| Fill one loop with connections first | Not built. Connections last for hours, and their load changes |
| Move idle connections between loops | Not built. Asio's TLS stream cannot change its context, and a burst would have to wait for hundreds of moves |
| Ask callers to connect again | Not built. It is slower still to answer a burst |
| Keep the threads on one core | 61, 63 and 61 µs in the runs above, with the whole cluster there. It takes from the kernel the choice of a free core |
| **A thread runs other threads' loops** | Chosen at first. Nothing that belongs to a loop changes, TLS and the calls to other nodes included, and spreading out is one wake-up for each loop |

`net/thread_sharing.h` decides, and `net/asio/runner.h` does it. A *host* takes guests up to 55% of a core, and gives one back above 70%. It lets all go once it has found work waiting for 3 ms.
Only query nodes do this. The price is that a callback which blocks, as on a missing page of the map, now holds up its thread's guests too.

The host waits on each loop's epoll descriptor, which Asio keeps private. A change to that member's name would fail the build. Asio's thread for name look-ups wakes no such host, so a loop keeps a timer running during one.

| Together, 3,600 calls a second | Six threads | Six that share | One thread |
|---|---|---|---|
| HTTP/1.1, µs | 97, 92, 107, 108 | 87, 84, 89, 94 | 76, 77, 84, 81 |
| The library, µs | 86, 102, 102, 103 | 90, 87, 91, 84 | 73, 78, 82, 79 |

Sharing so gets 0.89 where one thread gets 0.79. We think that the rest is each loop's own search scratch, queue and polls, but did not show it.

### Crowded cores

Against 0.10.0, at 5,800 calls a second, sharing took 0.87 to 0.93 of the CPU through each of four interfaces. **But its matching p99 was worse in 10 of 12 windows,** as 5.8, 5.3 and 5.8 ms against 3.7, 4.3 and 3.9 over HTTP/1.1.
A busy thread probably waits for its turn on a core, where a quiet one gets it at once. So no loop moves for 2 s once a host has fallen behind in a window in which it was preempted.

| Together, 4,300 calls a second | 0.10.0 | Always sharing | With that rule, chosen |
|---|---|---|---|
| HTTP/1.1, µs | 72, 80, 80, 86, 92, 77 | 71, 74, 76, 77, 78, 81 | 90, 77, 82, 95, 101, 95 |
| Its matching p99, ms | 5.3, 5.4, 5.4, 4.0, 2.9, 9.0 | 5.1, 8.9, 4.4, 3.8, 4.5, 4.3 | 6.8, 6.0, 3.8, 3.7, 2.4, 8.0 |
| The library, µs | 89, 84, 90, 83, 88, 100 | 83, 81, 82, 81, 81, 87 | 87, 90, 94, 86, 89, 103 |
| Its matching p99, ms | 4.7, 7.4, 2.9, 8.7, 11.3, 3.8 | 4.5, 4.6, 4.5, 19.1, 10.1, 5.4 | 3.6, 4.1, 3.8, 15.1, 13.9, 4.0 |

These runs did not repeat the harm, so the rule is a precaution for the p99. On this machine it turns sharing off nearly always. **The gain with that rule on a quiet machine has not been measured.**

Without sharing, a thinly spread call is dearer than in 0.10.0. That took 98, 86, 83, 86 and 86 µs, e5e78a04 with [the door](one-door.md) and [the callers' accounts](callers.md) 105, 90, 94, 89 and 92, and this design, spread out, 104, 93, 95, 91 and 94.
The profile shows no one cause. The largest additions are shared counts of references, clocks and finding a loop's worker, at 0.3% to 0.5% each.

### Taken out

Sharing is now [a patch](../experiments/shared_threads.patch). It was not timed again, and the reasons are arguments from the figures above and from [the runs at full size](where-the-time-goes.md).
Its gain was a tenth of the serving threads' CPU, at a load at which nobody is short of cores. At peak, every round crowds the cores, which turns it off for the 2 s until the next.
One of two comparisons had a worse p99. And nodes at full size took tens of thousands of major page faults a second, each of which would hold up all of a host's loops. The naps of 250 µs stay.

### Naps

A host gathers enough calls to [nap](trips-and-routes.md#what-was-kept) where its loops alone did not, and a nap adds to every call. So naps are now of 250 µs. At 10,000 calls a second, together:

| Nap | µs | Matching p50, ms | p99 |
|---|---|---|---|
| 500 µs | 67, 57, 57, 62 | 0.79, 1.46, 0.76, 0.65 | 4.8, 12.5, 30.1, 6.0 |
| **250 µs** | 67, 61, 61, 58 | 0.51, 0.49, 0.48, 0.55 | 4.5, 5.7, 4.7, 5.9 |

### A flat profile

These were measured together on one thread at 7,300 calls a second, and are not shipped.

| µs | e5e78a04 | Compiled with a profile | Code and heap in huge pages |
|---|---|---|---|
| HTTP/1.1 | 56.2, 57.4, 58.8 | 52.4, 51.9, 52.2 | 54.5, 54.7, 56.2 |
| The library | 53.0, 60.0, 66.9 | 53.5, 55.6, 61.1 | 51.9, 58.3, 64.5 |

The first is g++'s `-fprofile-use -fprofile-partial-training` on the messages and on `net`, `api`, `client`, `query`, `overlay` and `map`. It was trained on the same map and mix, which flatters it.
It needs a second build and a cluster's run in `scripts/build`, or profiles in the repository that every edit makes stale. It is the largest gain that is left outside placing and search.
The second copied the program's code into huge pages at its start, and set `glibc.malloc.hugetlb=1`.

## What made the slowest calls slow

On a continent, `Place` calls of 245 points took 3 to 5 ms each on the threads that read matching calls. They were as urgent as those, were hedged after 4 ms from the same budget, and made their nodes seem behind.
A `Place` of over 48 points is now *long* (`client::is_long`). It runs on the threads for short large calls, which give way and drop a call whose caller has gone. Its sender hedges it only if its node falls silent.

Eight callers kept such calls in flight on a node of two cores with Porto, and a ninth made matching calls. The two programs took turns.

| | Matching p50, ms | p99 | `Place` calls a second |
|---|---|---|---|
| Before | 13.9, 14.2, 14.2 | 35, 26, 25 | 582, 427, 426 |
| Now | 0.56, 0.55, 0.57 | 4.4, 4.0, 4.6 | 342, 606, 570 |

Nothing else about the tail could be seen here, as a wait for a core of 4 ms or more hid it. [Calls that fail with no fault](bugs/service-rare-failed-calls.md) were not traced.
Trips and routes did fail whenever a node was short of a core, and once at 39% of a core, with four nodes that passed calls on sharing three crowded cores. Three further runs of that failed none.

## An idle cluster

A node woke 40 times a second to look for stalls, and a query node 20 times to look for a drain. The first now naps for 170 ms while the node is idle and has not stalled, and the second waits for the view to change.
Porto's default cluster, together with e5e78a04, went from 2,236, 2,198 and 2,216 wake-ups a second to 2,051, 2,123 and 2,089. **Its CPU did not change:** 0.125, 0.120 and 0.124 cores against 0.124, 0.123 and 0.121.
Naps often end late on this machine, which keeps them short.

Three fifths of the idle CPU is the ingest nodes' server, replica, pipeline and directory threads. Each of those nodes gets about 50 `Peer/Push` and 27 `ExchangeNotes` a second, and each wakes two threads or more.
So 0.08 cores needs fewer messages, and no cheaper transport would give it.

## Wrong guesses

- That hosts should stay closed for 200 ms after any backlog. Stalls of the VM then kept the loops spread, and sharing gained under 10%.
- That fewer system calls were the way. The floor shows that they are not.
- That decoding 50 points with hints was a large share.
