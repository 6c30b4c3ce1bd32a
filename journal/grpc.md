# gRPC, and matching calls first for every caller

## The problem

Our figures held only for the C++ library. It shared packets through a private header, and got its matching calls past
trips through connections that it marked for *express* threads. An ordinary client had neither.

All figures here are from one 32-core EPYC VM that had a load average of 25 to 80 from other work. The node had one server
thread, pinned and at a raised priority, and `kestrel load` had two other cores. Repeats differ by up to two times, since
the others took the caches. So variants took turns, and only large differences mean anything.

## One connection, two protocols

A connection's first bytes choose HTTP/1.1 or HTTP/2, after TLS if there is any. The limits stay with the connection, and
each protocol only turns bytes into requests. A gRPC call becomes a Connect call before its handler sees it, so no handler
changed. We did not build on the gRPC library: [a prototype](transport.md) of it cost 29 to 55 µs a call.

HTTP/2 opened ways round the limits that HTTP/1.1 does not have:

| Way | Remedy |
|---|---|
| 8,192 unfinished streams, each within the free 64 KiB | A connection is charged for their sum |
| A closed window holds answers while the socket is empty | They count as unsent. Reading cannot pause, since window updates come that way, so new calls are refused |
| Pings keep a stalled call's connection from being idle | The time-out also runs for each stream |
| 16 KiB of gzip inflates to 16 MiB | It stays charged until the call is answered |

A node sends its GOAWAY only once its port is closed. Sent when it begins to leave, a channel would connect to it again.
Errors are trailers alone, because gRPC retries no call that has had a header. The check of `Host` is skipped for gRPC: it
guards against browsers, and a channel over several addresses names them all as its authority.

## Matching calls first

| Design | |
|---|---|
| Express threads (`experiments/express_threads.patch`) | A twin of each loop takes the marked connections |
| **A queue in the loop** | A matching call runs when it is read. Trips and routes do too, for the first 250 µs of a turn. Further ones queue, and run in slices between which the loop polls and sends |

The mission's mix at 2 M segments without labels, with all server threads on one core. Each figure is the matching call's
p50 and p99 in ms, in the median of three windows of 1 s.

| Caller | Express, 80% busy | Queue, 80% busy | Express, 256 in flight | Queue, 256 in flight |
|---|---|---|---|---|
| The library | 0.45, 2.3 | 0.56, 1.3 | 1.2, 6.2 | 0.9, 1.9 |
| 16 gRPC channels | 0.57, 1.8 | 0.57, 1.6 | 9.3, 14.3 | 1.3, 2.6 |
| 64 HTTP/1.1 pools | 0.53, 4.8 | 0.54, 1.2 | 11.7, 16.7 | 1.2, 4.0 |
| gRPC, passed on by a traffic node (the queue's node had labels) | | | 7.7 to 8.5, 15 to 17 | 2.1, 6.8 to 7.0 |

The CPU of a call at 80% was the same, 54 to 58 µs. The queue won even for the library, where [it had lost](tail-latency.md)
when a call took 75 µs and express threads could take a spare core.

The old objection was that a queue hides the long turns by which a node sees an overload. In fact the queue shows more: how
long each call has waited. A thread now refuses a trip only if it has not caught up for 150 ms and the trip has waited 50 ms.
Our first rule refused arrivals while the queue's head was old. A simulated overload showed that this swings: the head stays
old until the whole queue has drained, and the overload then seems over. Judging each call as it leaves the queue holds the
wait steady.

## gRPC against `Kestrel-Call`

The server's CPU in µs. Calls that do no work are from `kestrel_bench transport`, the least of three runs. Real calls are at
2 M segments with labels, the least and the median of five runs.

| | The library's framing | gRPC | HTTP/1.1, a call on each connection |
|---|---|---|---|
| No work, a trip, 1 in flight | 13.5 | 15.6 | 13.5 |
| No work, a trip, 16 in flight | 2.8 | 4.9 | 10.1 |
| No work, a matching call, 16 in flight | 5.4 | 7.7 | 11.7 |
| Trips, 32 in flight | 12.5, 14.3 | 14.8, 19.5 | 19.2, 28.6 |
| The mix, 32 in flight | 21.1, 29.0 | 22.0, 23.1 | 32.6, 44.8 |
| The mix at 10,300 a second, 2 clients | 41.5, 53.8 | 51.9, 52.8 | |
| The same from 100 clients | | 52.3, 70.2 | 56.8, 66.7 |

nghttp2 adds about 2.2 µs to a call. That is 18% of a trip and 10% of the mix's mean call, so the two lie about at the 15%
below which we meant to keep only one. Both stay. The header is a dozen lines on an HTTP/1.1 server and client that are
needed anyway, it is documented, and programs built with 0.3.0's library depend on it. Without it they would be answered in
turn, and the library's users would gain nothing for a tenth more CPU.

## Where the rest goes

Shares of the server thread in `perf`, for trips at saturation: the kernel has 15% to 17% where calls share packets and 38%
where they do not, the C library (mostly `malloc`) 8% to 9%, nghttp2 9%, protobuf under 2%, and clocks under 1%. HTTP/1.1
misses 1.4 times the library's cost at saturation, by that one `send` for each call. On loopback it includes the receiver's
half of TCP and its wake-up.

| Change | Result | Kept |
|---|---|---|
| A short write goes straight to `send`, one posted flush serves all connections, and a turn is not followed by an empty one | Fewer polls for a lone call; too small to time here | Yes |
| A route is looked up once, and a mask of names answers for absent header fields | The searches were about 2% of a trip | Yes |
| mimalloc | The mix took 20.7 and 28.2 µs, against 21.1 and 29.0 | No: within the noise |
| The loop sleeps until 200 µs after its turn began | No change at 60% busy | No |
| Likewise 500 µs | gRPC on 4 channels 60 to 51 µs, pools 59 to 57; the matching p50 rose from 0.5 to 1.1 ms | No: it would also hold a caller that calls in sequence to 2,000 a second |

We expected wake-ups to explain why a call at half load costs twice what it does at saturation. Sleeping removes most of
them, and recovered at most a seventh. Cold caches are the likelier cause, which we have not shown.

## A snapshot's swap

20 M segments, 400,000 drivers, 32 gRPC channels and 800 matching calls a second. The matching p99 in ms, in the median
window of 0.5 s, with the number of windows:

| | With a swap | While staging | Otherwise |
|---|---|---|---|
| The server thread has its own core | 3.8 (2) | 1.7 (32) | 2.3 (16) |
| The whole node is on one core | 3.3 (4) | 3.1 (34) | 1.8 (12) |

Staging shows only where it shares the core. The windows with a swap are few, and none passed 4.8 ms, which others did.

## Still open

- With 1,000 channels on one thread, each calling ten times a second, a connection's state is always cold. nghttp2 then took
  17% of the thread and the kernel 34%, and a load that the library got through overloaded it. A refusal costs as much
  transport as an answer, so little was left for searches.
