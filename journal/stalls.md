# Stalls, and overloads that feed themselves

## The problem

In [the runs on separate machines](scale-out.md), one machine's HTTP/1.1 clients lost a quarter of their calls for 14
minutes after a stall. Another 622 calls failed on a cluster with room to spare, and 28% failed behind the balancers.

All figures here are from seven cores of a shared 32-thread Zen 5 VM at a load average of 15 to 45, on the 2 M map unless
marked. One thread's capacity moved between 16,000 and 33,000 HTTP/1.1 calls a second within minutes, as the neighbours
came and went. So only large differences mean anything. Stalls were made with SIGSTOP, in a network namespace in which a
closed connection keeps its port for a minute, as it does between machines.

## The collapse of HTTP/1.1 clients

A node of one thread served 300 pools at 16,000 calls a second, and was stopped for 400 ms. There were two causes.

| Cause | How it showed | Remedy |
|---|---|---|
| A worker accepted one connection in each turn of its loop. A caller that times out reconnects, and did so faster than that | The accept queue held 2,100 to 3,500 connections for 4 s, and 45% of calls failed. It also happened with no stall, at 256 calls in flight | A thread that only accepts |
| The load tool's clients share one machine's 28,000 ports for each node, and a closed connection keeps its port | With about 10,000 ports held, the tool took all three of its cores, and never recovered | The tool resets a connection that it abandons |

The first remedy alone made matters worse. The slow accepting had limited the reconnections, and without it the tool ran
out of ports within seconds. With both, the same run recovered within 3 s, and within 1 s at 13,000 calls a second. The old
tool recovered within 2 s at that lower rate.

The tool also closed a connection as soon as its call's deadline passed, even if the call had spent 299 ms waiting for that
connection. It now closes it after a whole read timeout, as pools with a timeout for each phase do. The call still fails at
its deadline. A pool with one deadline for all phases, such as Go's, is harsher than the tool now is.

Real callers can run out of ports too, as nginx did below. So a node answers a pool's close with a reset. A connection
that has carried only one request is closed as before, since a script may end its side and then read.

## Telling a stall from an overload

A thread counted as overloaded after 150 ms, and then refused what had waited 50 ms. A stall of 200 ms does both.

| Rule | Outcome |
|---|---|
| Overloaded once the queue has grown in three periods | Not built. After a stall the queue grows for as long as the sockets are being read |
| Overloaded after 500 ms of waits over 100 ms, and nothing refused before | HTTP/1.1 calls timed out first, and their reconnections tipped the node over. Pools that are full also keep the wait under 100 ms |
| **Overloaded after 700 ms of waits over 50 ms. A trip that has waited 220 ms is always refused** | Chosen |

In an overload a call is refused when it arrives, if the queue holds more than the thread answers in 50 ms. The caller's
connection is then free at once, and no refusal comes after the overload. Going by the queue's length does not swing as
[going by its oldest call](grpc.md#matching-calls-first) did.

Two nodes served 20,000 calls a second, and one or both were stopped six times, for 100, 150 and 200 ms.

| Failed calls of 224,000, in two runs | Library | gRPC | HTTP/1.1 |
|---|---|---|---|
| 0.4.0 | 0, 690 | 249, 512 | 783, 836 |
| Now | 0, 0 | 0, 0 | 0, 0 |

## The library

| Fault | Remedy |
|---|---|
| One throttle served all regions | One for each set of replicas. One for each region would learn 40 times more slowly where every node has every region |
| Held calls went newest first, so the oldest starved even when all could be answered in time. That probably explains the 2% to 4% in the scale-out runs | They go oldest first, under the nodes' own rule for overload |
| Sent oldest first, calls timed out early and freed their place in the window, which then limited nothing | A call that times out keeps its place for a whole deadline |
| A window that a stall had cut to 32 grew by one call in each round trip | Prompt answers widen it by a quarter |
| When all nodes stalled, every trip was hedged, which doubled the backlog | No trip is hedged to a node that is silent too |
| While the throttle held calls back, no trip was hedged away from a frozen node | It is, after 60 ms of silence |
| An answer counted as late at 75 ms, but nodes refuse at 50 | It is late at 37 ms |

In simulation 98% of the capacity is served at twice the capacity. Some threads went on refusing trips for about 200 ms
after the end.

## A true overload

The capacity is that of 128 calls in flight, just before. Each range is over the seconds of several runs.

| Offered | 0.4.0 serves | Now | Matching calls failed: 0.4.0, now |
|---|---|---|---|
| Twice the capacity, library | 60% to 110% | 50% to 125% | None, none |
| Twice, 200 gRPC channels | 10% to 40% | 35% to 150% | None, none |
| 1.3 times, 200 HTTP/1.1 pools | About 100% | **3% to 110%, mostly under 20%** | 10% to 12%; 0 to 40% |
| Twice, 200 HTTP/1.1 pools | About 95% | **0 to 25%** | 41%; 16% to 77% |

Reading and refusing a call that has a packet to itself costs half to two thirds of answering it. Over gRPC the cure is to
let calls gather: the thread reads each connection once, and then answers for three times as long, up to 15 ms. Fixed slices
of 20 ms served as much, but would starve the reading of many connections. The matching p99 in such an overload is 55 to 80 ms.

**Plain HTTP/1.1 has only half a cure, and is worse than it was.** Once a node cannot even refuse calls as fast as they come, each
pool's queue fills, and every call is sent just before its deadline. The slow accepting of 0.4.0 shed calls for nothing, in
the accept queue, though it took matching calls and health checks with the rest. It was also the cause of the collapse above.
Accepting slowly only in an overload was not built, since a balancer's checks would then take every node out. Calls succeed
again within 1 to 2 s of the end. HAProxy avoids the problem, as it joins its callers' calls on HTTP/2.

So in an overload of plain calls, a thread now takes the newest first. They are answered in the few milliseconds that they
have left, and the old ones hold their connections until they are refused, which slows their callers at no cost. The table
above is from before that. Both designs ran side by side twice, on a quieter machine, and changed cores in between.

| Offered by 200 pools | Oldest first: served in each second, after the first | Newest first | Matching calls failed |
|---|---|---|---|
| 1.3 times the capacity, four runs | 0 to 13% in two runs, and 21% to 86% in two | 38% to 82% | 0 to 67%; 1% to 14% |
| Twice, two runs | 0 to 1% | 21% to 53% | 83% to 85%; 50% |

## Balancers

HAProxy's 13 lost matching calls were probably the test's fault: its script listed the nodes only in the last backend, so there
were no short tries. The collapses were real.

| Cause | Remedy |
|---|---|
| Short tries multiplied the calls of any general delay by four | At most 1,000 calls are in short tries |
| Every query passed through HAProxy twice | Trips pass once. They are slow only while they wait, so many short tries replace the long one |
| A leaving node closed the connection after every call, and nginx went on calling it for 10 s | A caller that comes back keeps its connection for 1 s |
| nginx closed its connections to nodes. In an overload it held 45,000 ports, took 526 µs a call, and did not recover | It keeps 4,096 connections, and nodes reset the ones that it closes. That left no port held |
| Three slow connects or 503s made nginx give up on a node, and so on all of them | The long try allows 1 s to connect, and does not count a 503 |

With both balancers running, HAProxy took 151 to 157 µs a call before and 103 to 109 after, and nginx about 105 both times.
Alone on two cores, each takes 60 to 70. `bench/balancers` then ran each alone, with 17,400 calls a second, half over
HTTP/1.1 and half over gRPC. Three nodes of one thread shared three cores with the rest of the cluster. A call fails at 300 ms.

| Failed matching calls in each run | HAProxy | Slowest, ms | nginx | nginx at 11,600 calls a second |
|---|---|---|---|---|
| Killed, and started again | 0, 0 | 55 | **8**, 0, **127**, 0 | **34**, 0, 0, 0 |
| Frozen | 0, 0 | 95 | 0, 0, **171** | 0 |
| Cut off | 0, 0 | 87 | 0, **2**, 0 | 0 |
| Restarted in turn | 0, 0 | 28 | **530**, **32**, **774** | 0 |

No call of any kind failed behind HAProxy in those runs. An earlier run at 21,800 calls a second, without priority over the
machine's other work, lost up to half of its calls through either balancer, in some rows with no fault at all.

**nginx misses the target here.** In the failure that we traced, both remaining nodes had slowed to 100 ms before any try timed
out. nginx sends each call on a connection of its own, so two nodes had little room at that rate. The short tries then
added 2,000 calls and as many connections, which made it the overload of plain calls described above. A smaller budget
would add less, but would send ordinary traffic to the long try on a large cluster. Longer tries for trips alone are the next
thing to try.

At three times that rate the balancer's two cores are the limit, and 25% to 65% of calls fail, matching calls among them.
Both recover when the overload ends. A saturated nginx still resets a few gRPC calls in 10,000, as its short timeout can fall
between an answer's header and its end.

## The cost of gRPC

The answering thread's µs for a call of the mix, at 20 M segments. The two took turns seven times, and these are medians.

| Clients, each a thread or a channel | Library | gRPC | Ratio, and its range |
|---|---|---|---|
| 2, with 32 calls in flight | 21.2 | 24.1 | 1.08 (0.99 to 1.29) |
| 16, with 128 in flight | 26.3 | 27.3 | 1.12 (0.80 to 1.28) |
| 2, at 11,600 calls a second | 46.5 | 49.4 | 1.07 (1.02 to 1.23) |
| 32, at that rate | 53.4 | 57.2 | 1.03 (0.96 to 1.12) |

That is within the target of 1.15, so nothing was changed. The 1.4 to 1.5 of the earlier runs compared a thousand channels
with a few threads. nghttp2 has 7% of the thread.

## What stalls the answering threads

We suspected snapshot swaps, page faults, frees and logging. A trace of the scheduler over 30 s, at 20 M segments with 600,000
drivers and 21,800 gRPC calls a second, cleared them: no answering thread was blocked for 2 ms in the kernel or woken from
such a sleep by a thread of the node. Of about 2,000 waits of over 1.5 ms for a core, nine in ten were behind *another
answering thread*, and nearly all the rest behind the kernel's network thread. When no core is idle, Linux leaves two
answering threads on one core, and the stager or a neighbour keeps a whole core. Half of those waits were during staging.

Three answering threads on three cores then took 27,600 calls a second. The designs took turns, with eight windows of 5 s each.

| Design | Matching p99 in the median window, ms | In the worst |
|---|---|---|
| As shipped | 2.9 | 12.3 |
| The stager in the idle class | 3.8 | 8.5 |
| Each answering thread pinned to a core | 3.0 | 4.0 |

The load tool was itself up to 14 ms late in the worst windows, so none of this is firm. Pinning is the one to try on separate
machines. It is left out, since a pinned thread cannot leave a core that a network thread has taken.
