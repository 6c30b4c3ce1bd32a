# The transport

## The problem

The mission is 145,000 calls a second on about ten cores, so each 7 µs that a call costs the servers is another core.
The same transport carries long polls, seals of many megabytes and heartbeats, and none may hold up a matching call.

## Options

A prototype's server CPU for a call at saturation:

| Transport | µs |
|---|---|
| gRPC | 29 to 55 |
| Beast, HTTP/1.1 | 8 |
| Bare framed TCP | 7 |
| Bare framed TCP, pipelined | 2.7 |

So the framing hardly matters, and sharing system calls does. Plain HTTP pipelining shares them, but answers in turn:
one long poll would stop every call behind it. A second, binary protocol between nodes would have meant two servers.

We kept one HTTP/1.1 server and added a header, `Kestrel-Call`, which lets responses overtake each other. Beast only
parses; it fills our own message directly, and all that is written in one turn of the loop leaves in one `send`. A
single travel time then costs the server 2.4 µs with 16 in flight, which is what bare pipelined TCP cost. A server that
does not know the header, such as etcd, answers in turn, and the same client copes. Bytes still queue, so large calls
have connections of their own.

## A wrong guess: that the rest was Asio's

With one call in flight the same call cost 17 to 35 µs. `strace` showed six system calls where three would do (Asio
polls twice more, and reads once in vain), and the plan was a reactor of our own. A bare epoll ping-pong came first: it
cost 9.0 to 9.2 µs with three calls and 8.9 to 10.4 µs with six, and 16 to 31 µs either way in a busier minute. In
`perf`, half of all time was the scheduler waking and switching threads. So Asio stayed.

## Napping: tried, and lost

If wake-ups are the cost, a busy loop can sleep between polls so that each serves several calls. A later
form of this [was kept](trips-and-routes.md#what-was-kept). Four query nodes of one thread, 2 M segments, a quarter of the mission's calls, two
runs each on a machine that was busy with other work:

| Nap | Query nodes' cores | Load tool's cores | Matching p50 in the second run |
|---|---|---|---|
| None | 2.52, 2.63 | 1.11, 1.26 | 1.1 ms |
| 250 µs | 2.41, 2.53 | 1.03, 1.12 | 1.0 ms |
| 1 ms | 2.35, 2.23 | 0.90, 0.88 | 3.2 ms |

A short nap saved 4% and would add itself to every call of a client that calls in sequence. A long one saved 7 to 15%
and spent most of the 5 ms target. A thread that is busy enough to matter batches by itself: on saturated nodes the
kernel took 4% of the CPU. What remains is to run few threads, so `up` shares the cores among its query nodes.

## JSON

Protobuf 3.21's converter took 92 to 150 µs to read a matching call and write its answer. One codec over simdjson and
protobuf's reflection took 10 to 16 µs in the same runs. That was near enough to the aim of 15 µs that code for each
message was not written. Protobuf's converter remains as the slow twin in the tests.

Reflection later turned out to cost more for each value than parsing it. The reader now writes protobuf's wire format, which the generated code parses, and each type is
looked up once. For a matching call in JSON, a node's user time outside the engine went from 0.46, 0.52 and 0.47 of the engine's to 0.34, 0.38 and 0.36, in three profiles
taken in turn. That is about 7% of the call. The same look-up in the check for unknown fields gained a protobuf call nothing that we could measure.

What is left of a call's transport is mostly `send`. At part load, with 110 HTTP/1.1 clients on loopback, that is 29% of the answering thread, and nearly half of it
wakes the caller. Reading takes 4%, polling 4%, and libc, mostly allocating, 5%. No function of our own transport has over 0.6%. So only fewer packets gain much, as with `Batch`.

## A frozen peer

A call whose deadline has passed stays on its connection as a marker, because a server that answers in turn would
otherwise have its late answer taken for the next call's. Markers count against the peer's limits, which bounds memory.
Closing at every missed deadline would open a connection for each call. So a connection is retired only after a second
of total silence, since after a partition TCP may back off for minutes where a new connection gets through at once.

## The cost of a call

`build/release/kestrel_bench transport` makes calls that do no work, from one thread to another over loopback. The
figures are CPU time, encoding and the kernel included, at commit `56329d3` on a busy, shared 32-core AMD EPYC VM with
AVX-512. Repeats on that machine differ by a factor of two or more.

| Call | Server, 16 in flight | Caller, 16 in flight | Server, one at a time |
|---|---|---|---|
| Single travel time | 2.4 µs | 2.3 µs | 17 µs |
| Matching call | 4.8 µs | 3.7 µs | 21 µs |
| Matching call under TLS | 8.0 µs | 7.6 µs | 20 µs |
| Matching call as JSON | 14.5 µs | 20.4 µs | 34 µs |

A call that arrives alone pays mostly for waking a thread, which hides the cost of TLS. So a few busy threads take less
CPU than many idle ones.
