# Overload

## The problem

Offered twice its capacity, a cluster should refuse clearly, refuse matching calls last, and still serve 80%. All runs
here are on four query nodes of two cores with one thread each, at 20 M segments. They answer 46,000 to 82,000 calls a
second, by the number of clients and by how busy the shared hosts are.

## In the node

At 60 M segments the query nodes once ran at 95% and answered as few as a tenth of the calls, all the rest timing out and
none being refused.

| Signal of overload | Result |
|---|---|
| The time since a request was read | Never fired. The queue is in the socket, and each read of 256 kB starts the clock again |
| The kernel's receive timestamp | Not built. It is on the calendar clock, which steps, and it dates only the last packet of a read |
| The length of a turn of the loop | Chosen. A call waits about one turn, and refusing late in a turn keeps the next one short |

The first unit test had passed, because it fed the shedder the waits that it could never see. With the last, 1.5 times the
capacity left 73% served, and we took the rest for a small miss.

## In the client

It was not small. At a true 2x, refusing in the node alone collapsed: reading a call and writing its refusal, with the
packets of both, took all the CPU.

| Design | Offered, calls/s | Served | Matching calls failed |
|---|---|---|---|
| The node refuses | 122,000 | 48,000 and 43,000 | 3 and 0 |
| | 166,000 | 4,700 | Over half |
| The client also sends only a share of single trips and routes. A refusal cuts it by 15%, and it recovers in a second | 166,000 | 39,000 | 16 |
| The same, with no hedges or retries meanwhile | 166,000 | 58,000 | 0 |
| The same again, when the hosts were busier | 160,000 | 30 to 2,000 | Nearly all |
| A window of calls in flight, cut by refusals and by late answers | 131,000, on a capacity of 51,000 | 43,000 to 48,000 | 8 |
| The same, only once 40% of recent calls are bad news (chosen) | 110,000, on 46,000 | 45,000 to 48,000 | 0 |

- **Hedges** were the first loss. In an overload every call outlasts the hedge delay, and the budget of a tenth was enough
  to send every matching call twice.
- **The share** worked in its first run, and was committed too early. Once the queue is in the network, calls time out
  unrefused, and bad news takes 300 ms. In that time the share regained more than a cut took. A window does not have that
  fault: it sends less as answers slow down, with no news at all.
- **The first window** failed calls on a healthy cluster, about 1,300 in 10 s on nodes a quarter busy, because one node's
  refusal cut it for the whole region. The threshold of 40% brought that to about 450. Those were one-core nodes' own
  refusals while they staged, with no retry since hedges had spent the budget. Hedges now leave a reserve.
- Lateness counts from the quickest answer ever seen, and never cuts the window below 32. Otherwise a distant client
  would be throttled for its distance.
- At first lateness cut at once and held-back calls failed at once. A client that was opening its TLS connections, or had
  itself stalled, then failed calls on an idle cluster: 153 and 212 after three pauses of 80 ms. A grace of 400 ms cured
  that, and let the queue grow for as long. Now held-back calls wait for half their deadline, newest first, so a false cut
  costs only a delay and the grace is gone.
- The window ends 10 s after its last cut. At first it lasted for as long as it held calls back, so a client that sent
  500 calls in each burst needed 500 bursts to get out of it.

A plain HTTP client needs none of this: it has one call in flight on each connection, which is a window already.

## The first second

A load that began at once on three replicas of a hot region cost a few matching calls, in some runs. We blamed the 400 ms
of grace. To see it every time we raised the load to 1.4 times the mission's, on 16 nodes of one thread.

| Design | Matching calls failed | Slowest of the rest |
|---|---|---|
| 0.2.0 | 220 | |
| Waiting in the client, no grace, and a hedge budget for matching calls alone | 66 | |
| The same, and connections are accepted by an express thread | 0, 0, 0 and 0 | 39, 33, 35 and 27 ms |

The clue was that each time all failures came from one load machine, the last to start. Its express connections were new.
They were accepted and peeked at by an ordinary thread, which takes several of its turns, and those lasted 100 ms and more.
The test of express threads had opened its connection before it blocked the other thread.

## What is left of 80%

Four nodes of two cores answer about 96,000 calls a second in a closed loop. Offered twice that they serve 67,000 to 85,000.
Every matching call is among those, at twice its usual rate and in packets of its own, so in travel times it is 1.6 times the
capacity. That is the limit: trips and routes get what matching calls leave.

| Tried | Result |
|---|---|
| Turns of 30 ms count as long, not 8, and trips are taken for 40 ms of one, not 10 | 80,000 to 88,000 served, against 83,000 to 92,000 just before. Left out |
| A refused matching call goes round again, though the node asks for a second's pause | 4 failures in one run became none in two. Kept |
| Layouts of new regions are built beside staging, and a hot region keeps its replicas while the cluster is overloaded | See below |

Ten seconds after each overload, the calls served fell from 69,000 to 57,000 a second. Clients had held the hot region's
calls back, so it looked quiet and lost its fourth replica. Afterwards a saturated node had to load it again, fell behind
with its other regions, and left the rotation. We first moved the building of layouts off the staging thread, which was
not enough: the node still spent seconds in the kernel, most likely on fresh pages. Keeping the replica ended the dip in two
runs of two. Those runs served 75% of the capacity, against 81% in the two before, on hosts that varied by as much.

Even at 70% of the capacity these nodes refuse a few percent. Each stages three quarters of the map every 5 s, and the
host stops a two-core machine for 15 to 20 ms at a time while both cores and its network are busy.

## Stock callers

"A window already" was wrong: pools open more connections, and queue the rest in order. If a refusal costs r of an answer, a
node offered k times its capacity serves (1 - rk) / (1 - r). We took r for 0.32. At twice the capacity prompt refusals left 3%, so it is nearer 0.5.

The aim was 90% of the capacity at twice, and 80% at three times. **It is missed.** The figures are from `bench/overload --seconds 5` at 2 M
segments, with four such runs side by side on a shared AMD EPYC. The capacity itself varied from 14,000 to 29,000 calls a second.

| Change, in single runs with `--mixed` | Callers | Without, at 2 and 3 times | With |
|---|---|---|---|
| Plain calls are refused after 220 ms, not 25 | 1,000 pools of 2 | 3% to 4%; 2% | 63% to 74%; 53% to 69% |
| That, and 512 waiting calls count as an overload | Pools of 1 | 9% to 37%; 6% to 13% | 53% to 72%; 80% to 82% |
| Rounds of up to 100 ms | 1,000 channels | 22%; 5% | 32% at 1.8 times; 2% |
| Left out: a limit of 2 streams, with late refusals | The same | 22%; 5% | 23%; 2% |
| Left out: a limit of 16 | The same | 22%; 5% | 12%; 2% |
| Left out: at most 512 or 2,048 plain calls wait, not 4,096 | Pools of 4 | 52%; 45% | 3%; 3% |
| Left out: each new connection has 8 old calls refused | Pools of 16 | 4%; 5% | 3%; 3% |

- **A small limit on streams holds nothing back.** Our reading: the channel sends its oldest call, which soon times out, and its reset frees the
  stream for the next. A limit of zero does hold, so channels now take turns to be shut. `experiments/stream_limits.patch` has the trials.
- **Slow rounds gained less than in simulation,** where a call costs 3 µs to read and refuse. Twelve channels, which share packets as well as any can, get
  nothing served at 95,000 calls a second. So the real cost is nearer 10 µs. That is what to cut next.
- **Large pools collapsed through new connections,** 25,000 a second. They now stay in the lobby while 1,024 plain calls wait. Matching calls failed
  there too, so their size lets them pass.

With shut channels and the full lobby, in turn with 0.8.0, three runs each:

| Callers | 0.8.0, at 2 and 3 times, % | Now | Matching calls failed on own connections, of about 4,200 |
|---|---|---|---|
| 1,000 channels | 122, 11, 20; 9, 0, 2 | 49, 38, 55; 62, 38, 108 | 0, and now 0 |
| With three retries | 0, 0, 0; 0, 0, 0 | 34, 3, 1; 2, 1, 1 | 1,225, and now 31 |
| Pools of 1 | 40, 8, 6; 3, 4, 1 | 78, 58, 59; 77, 51, 88 | 0, and now 0 |
| Pools of 4 | 0, 0, 0; 0, 0, 0 | 38, 38, 54; 48, 42, 47 | 0, and now 0 |
| Pools of 16; the tool was often late | 5, 0, 0; 6, 0, 0 | 26, 26, 35; 23, 25, 30 | 183, and now 0 |
| The library, in thousands of calls a second | 38, 31, 31; 32, 29, 30 | 28, 32, 30; 29, 30, 50 | 0, and now 0 |

Those runs showed two faults, which were mended afterwards. Sparing only the channels that had brought a matching call failed a third of those
calls on mixed channels, where 0.8.0 failed none. Now none is shut while any mixes the kinds, unless a round takes 220 ms.
And twelve channels' long reads did not take turns, so they still held up the others.

After a stall of 250 ms at 70% load, pools took 0.55 to 2.75 s to be normal, against 0.55 to 1.15 s before. The aim of 0.5 s is missed: the backlog alone
takes 0.58 s unless calls are refused. **Channels did worse than before:** 2.75 s and 5,600 to 22,700 failed calls, against 0.25 to 1.85 s and 46 to 1,100.
Those stalls came within 3 s of an overload. Two with none before, on a busy machine, took 1.65 and 2.75 s. Most likely a backlog that outlasts 700 ms
has channels shut. That is open. On that machine, twelve mixed channels no longer lost a matching call, but 1,000 lost 2% and 24%, with the tool often late.
A bare server's refusals were not timed beside these runs.

The exception for rounds of 220 ms is what lost those matching calls, so it is gone. One run of each, side by side, with 1,000 channels:

| | Served at 2 and 3 times, mixed | Matching calls failed on those channels | Calls failed in each of three stalls |
|---|---|---|---|
| 0.8.0 | 26%, 22% | 0 of 5,558; 0 of 7,995 | 893, 688, 0 |
| With the exception | 43%, 49% | 799 of 5,076; 2,403 of 7,204 | 1,132, 854, 33 |
| Without, and with no shut in an overload's first 1.5 s | 38%, 25% | 0 of 5,151; 25 of 7,713 | 0, 4,055, 560 |

The wait of 1.5 s showed no gain in stalls and failed a simulated test, so it was left out. In these runs each program needed over 2.5 s after at least one stall.

A refusal used to ask gRPC for a wait of 1 s, so a call with 300 ms tried no other node. The wait is now at most a tenth of the timeout.
Retries thus happen in an overload too, which is why the service config throttles them.

## Opening on demand

Profiles of the node's core in an overload showed what the design above got wrong. A refusal that follows other work finds its connection out of the cache, and
took up to 35 µs where an answer took 70. Reading comes first, so it took all the time.

| Seen | Change | Gain, in single runs |
|---|---|---|
| With channels shut for a fixed time the node was 13% idle, and a stall's shuts outlasted it by seconds | Each refusal shuts its channel, and channels open as soon as the line is short. A rest follows from the present wait | 31% to 89% at twice. Twelve channels at three times: 5% to 77% |
| Python's gRPC client got `UNAVAILABLE`, as nghttp2 reset the streams that crossed a shut | nghttp2 is not told of the limit | None fails so. Python and Node.js keep their one connection |
| The accepting thread took 19% of the core, since each connection woke it, even while it waited for a timer | It sleeps while the lobby has any | 9% |
| Mixed channels cannot be shut. On idle cores they got 15% and 3%, and at three times 35% of the matching calls on other connections failed | A long line had cancelled their rests, which was a bug. Trips are now also turned away before they are decoded, with kept trailers, and their channels yield | See below |
| Answering the newest first held every pool in turn, so each kept a queue | The same connections stay benched | Refusals for each answer: 0.26 to 0.15 for pools of 1, 0.45 to 0.38 for pools of 2, and 0.57 to 0.28 for 100 pools of 16 |

Our load tool had taken a shut channel for a dead one, and opened 750 connections a second. Stock clients do not, so it no longer does.
`shut_channels_test.py` has HAProxy shut too. Its callers see no other error, but its throughput was not measured.

In turn with 0.8.0, by `bench/overload --seconds 4` at 2 M segments. The machine's load average was 40 to 145 on 32 cores, the tool was often late, and the capacity
varied by a third. Shares over 100% come from that and from shared packets.

| Callers | 0.8.0, at 2 and 3 times, % | Now | Seconds to be normal after a stall, 0.8.0 | Now |
|---|---|---|---|---|
| 1,000 channels | 117, 45, 29; 113, 0, 36 | 108, 115, 119; 116, 94, 178 | 0.25, 1.75, 2.75 | 0.35, 0.35, 0.35 |
| Pools of 1 | 10, 44, 20; 9, 2, 30 | 64, 83, 73; 79, 78, 86 | 2.75, 1.05, 0.35 | 2.75, 1.85, 1.85 |
| Pools of 4 | 0, 0, 56; 0, 0, 0 | 67, 50, 69; 30, 44, 77 | 2.75, 0.45, 0.95 | 2.65, 1.45, 0.95 |
| 1,000 channels with three retries | | 129; 124 | | |
| 1,000 mixed channels | | 44, 43; 27, 31 | | |
| 12 channels | | 71; 38 | | |
| The library | | 104; 82 | | |

A run ends 2.75 s after its stall, so that figure means no recovery was seen. No matching call failed now, on its own connections or on mixed channels.
On idle cores, before the last two changes, 1,000 channels got 76% and 137% at twice, and 77% and 125% at three times. The worse run did not recover from its stall.

**The aims are met for many channels, and missed for pools, few channels and mixed channels.** HTTP/1.1 has no way to hold a call back. Each held connection costs a refusal every
220 ms or a new connection every 300, and a refusal's packets cost about 0.4 of an answer. So with half of 1,000 connections held, a node of 20,000 calls a second can
serve 95%. With 4,000 held it could serve 64%, and with no bound 33% at twice. Those are sums.
A stall's backlog takes 0.51 s to fall under 30 ms if no call is given up, and pools pay for new connections on top.

| Left out | Why |
|---|---|
| New connections until 4,096 plain calls wait, 128 in each round, and none beyond 256 in an overload | Pools of 16 fell from 33% to 6% |
| None once 256 wait, or 512 in an overload | 100 pools of 16 fell from 50% to 6% |

Two gaps follow from the code, and were not measured. Pools with under 512 connections in all look like a batch job, so the node sees no overload while their calls grow stale.
And a call that a node passes on to another skips the queue, so only the balancer's throttle holds it back.

## A few busy channels

Twelve channels got 29% at three times the capacity. Each refusal shut its channel, so all were shut together, and opened so soon that every call came after all. The stalest came first, and filled the line.
Now one shut answers as many refusals as that channel brings trips in 30 ms, and what gathered while a channel was shut shuts none. That gave 76%, in single runs at 2 M segments.
Trips that have waited over 200 ms for their channel are also turned away, which was not timed by itself.

Our load tool was part of the miss: 40% of its time went to nghttp2's search for unsent calls to cancel. It now keeps those itself.

These are from `bench/overload --seconds 4` at 20 M segments, with a load average of 60 to 90 on 32 cores. The capacity drifted by a third within a run, so the load
offered was 1.1 to 2.1 and 2.1 to 3.2 times it. The tool was often late. In the last columns, 2.75 means that no recovery was seen.

| Callers | 0.8.0, at 2 and 3 times, % | Now | Seconds to be normal after a stall, 0.8.0 | Now |
|---|---|---|---|---|
| 1,000 channels | 135; 0 | 108; 95 | 0.65 | 0.25 |
| With three retries | 0; 1 | 106; 145 | 2.34 | 1.35 |
| 12 channels | 100; 96, at only 1.6 and 2.1 times | 119; 88 | 0.55 | 0.95 |
| 1,000 mixed channels | Not run | 45; 25 | | |
| Pools of 1 | 20; 37 | 117; 83 | 2.05 | 0.35 |
| Pools of 4 | 0; 0 | 40; 67 | 0.95 | 0.35 |
| Pools with no bound | 0; 0 | 46; 128 | 2.55 | 2.75 |
| What a bare server's refusals would leave those | 72; 51 | 70; 41 | | |

| Miss | Its limit | Considered, and not built |
|---|---|---|
| Pools of 4 | Each held connection costs a refusal every 220 ms, or a new connection every 300. A bare server's refusal (`kestrel_bench refuse`) took 0.20 to 0.23 of our answer. At 10,000 calls a second, 2,000 and 2,700 held connections then leave 80% and 73% | Holding for 280 ms would save a fifth of that cost, but leaves no time to refuse before the caller connects again |
| Mixed channels | They cannot be shut, and 1,000 of them bring under three calls to a read. The shares served fit a refusal at a third of an answer. A bare one would leave 72% and 44%, less what the added matching calls take | Longer rests delay the matching calls, which already wait over 100 ms |
| Stalls | The backlog takes 0.51 s to fall under 30 ms if no call is given up, and 0.77 s if the capacity drifts down by a tenth | Answering the newest first would meet the aim, by failing over half of the stall's calls |

## A node that wakes

A query node that woke from a pause refused the calls that had lain unread past their deadlines. But plain callers seldom name one, and Linux hands over a request even after its connection was reset.
So it worked on thousands of dead calls, and passed some on for lack of a lease. It now closes reset connections as it accepts them, and refuses a query that has lain for 3 s if its caller has hung up.

One of three nodes got 290 calls a second, and was paused three times for 14 s. In the next 1.5 s the two others took 26 to 104 ms of CPU before, and 26 to 66 now. **Its own time did not fall:** 277 to 337 ms, and now 291 to 314.
So this is at most a part of [what a thaw costs](audit.md#a-zone-that-thaws).

**Thaws still cost calls where the zones share cores.** Seed 9803 ran again with only frozen zones, and all nodes on four cores of a busy machine. No matching call missed as a zone froze. But a woken zone's catching up
left no core idle for about 2 s, so the check excused the misses of Z1 at the thaws: 15 in three at a load of 0.15, all through HAProxy. At 0.5 the cores were full even in calm. About 1,800 then missed in four thaws,
through the library too, and two through HAProxy broke R5 in the run's first second, with no fault. That was not traced.

While every node takes 90 ms, HAProxy throws three tries away, where the library keeps its attempts alive. Tries of 200 ms while all nodes fail the quick checks left 8 misses for 15. That state had come only twice in the run before, so they were left out.

## Memory is an overload too

Of 36 query nodes of 4 GiB at 60 M segments, the first three to join were given the whole map, and ran out of memory.
Later, under more load than they could take, nodes fell behind, their regions were copied to the others, and those died
in turn until one was left. `--max-segments` would have prevented both, but had no default. It now follows from the
node's memory, and the same overload then killed none.
