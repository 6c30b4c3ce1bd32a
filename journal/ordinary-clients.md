# Ordinary clients and balancers

Every headline figure came from our own C++ library, which routes, hedges, retries and packs many calls into a packet.
Dispatch services in Go, Java or Node have none of that. At the mission's rate on 32 nodes, plain HTTP callers saw a
matching p99 of 27 to 98 ms, against 6 to 9, and no tool of ours could show it.

Unless marked, the figures below are from a shared 32-core VM at a load average of 40 to 100, on the 2 M map.

## The load tool

`load --via http` and `--via grpc` make a thousand clients, each with its own connections and its own newest snapshot.

- A call comes from a client drawn at random, so each client's calls arrive at random too. A client whose 16
  connections are busy queues the call, and the wait is timed.
- The clients never retry, not even on a connection that has just closed. A retry would hide what we want to count.
- Each client connects before the clock starts. Otherwise the first window would time a thousand handshakes.

| One thread, 256 calls in flight, one run | Library | HTTP/1.1 | gRPC |
|---|---|---|---|
| The tool's CPU for each call, µs | 13 | 30 | 40 |
| So, cores for the mission's 145,200 calls a second | 1.9 | 4.4 | 5.8 |

No function takes over 5% of the profile. With a thousand clients two calls hardly ever share a packet, so gRPC pays for
HTTP/2 and gains nothing from it. That pay-off needs few clients, or a balancer that joins their connections.

The bare round trip used to be a `GET /live`, which waits behind the node's own threads and so excused them. It now goes
to `bench/echo`, from a process apart from the load, so the load tool's own lateness counts against us.

`bench/calls` used to give calls a second, while the server's thread was idle for up to 27% of the time. It now gives CPU
time. It calls over HTTP/1.1, which every version speaks, and lets the cluster's own program verify: 0.3.0 cannot read
today's record, and today's `verify` failed against a 0.3.0 cluster.

## The stop delay

A node closed its port 2 s after it began to fail `/ready`, and HAProxy's stock checks take 6 s to notice.

| Design | Verdict |
|---|---|
| 2 s | 134 of 2,954 calls lost in a rolling restart of three nodes, behind stock checks |
| Stay until plain calls stop coming | Not built. It misses a balancer that sends a call every few seconds, and a direct caller holds the node to the limit |
| Stay longer only if somebody polls `/ready` | Not built. Start-up scripts poll it too, and the flag would no longer say what happens |
| **10 s, and a second signal ends it** | None lost. `up` sends both signals, so it stops no more slowly |

Our first test passed with 2 s. It started the node again at once, and HAProxy tries a closed port again for 3 s. The
test now keeps each node away for 4 s.

## The balancers

An earlier trial had found that a server timeout of 80 ms with retries hides a frozen node. As a default it is wrong,
because a query that needs 100 ms would fail on every node, every time. The body's size does not tell: 50 by 50 points
with distances across a country is as small as a matching call. So a small query gets three short tries and then a long
one. nginx does that with `error_page`. HAProxy has one timeout for all tries, so small queries pass through it twice.

What went wrong on the way:

| Setting | What happened | Now |
|---|---|---|
| HAProxy's plain `httpchk` over HTTP/2 | The check failed on healthy nodes, until it was given a `Host` | The check is HTTP/1.1 |
| Checks over HTTP/2 | They timed out at the 80 ms connect timeout, whatever `timeout check` said. A short stall took out all three nodes, and 252 of 362 calls failed | The same, in a backend with its own timeouts |
| 35 s for both of HAProxy's passes | A long try that met the lost node ran out just as it was about to be sent again: 4 of 717 failed | The outer pass has 110 s |
| Passing a header on before its body | When HAProxy itself stalled, the short timeout fell between the two. With a 2 ms timeout and HAProxy paused on purpose, 26 of 58,160 calls were reset or hung | `wait-for-body`: none of 58,165 |

`bench/balancers` calls both balancers in both protocols at once, with three query nodes of two threads. These runs, one
each, came before `wait-for-body`. They are far below the mission's peak, as the machine had no more to give.

| Fault | At 4,400 calls/s: failed calls of any kind | Slowest matching call, ms | At 21,800 calls/s: failed matching calls | Slowest, ms | The tool's own worst lateness, ms |
|---|---|---|---|---|---|
| None | 0 | 56 | 0 of 6,596 | 298 | 125 |
| Killed | 0 | 41 | 0 of 14,757 | 231 | 111 |
| Frozen | 0 | 82 | 0 of 11,288 | 83 | 6 |
| Cut off | 0 | 101 | 0 of 11,363 | 210 | 5 |
| Restarted in turn | 0 | 94 | **5 of 40,709** | **474** | 327 |

At the higher rate the nodes were short of CPU in three rows, where they refused trips and routes as overloaded, even
with no fault. Four of the five failures were such refusals, and the fifth was the reset that `wait-for-body` mends.

Later we gave the whole machine to `bench/balancers`, at 20 M segments with three query nodes of four threads (3819efb), once at
each rate. At half of the mission's calls HAProxy took seven cores, nginx about as many, and the load tools four.

| At 73,000 calls/s | Failed matching calls: HAProxy, nginx | Slowest answered over HTTP/1.1, ms: HAProxy, nginx |
|---|---|---|
| No fault, from a cold start | 0, 0 | 847, 2,785 |
| Killed | 0, 2 | 149, 281 |
| Frozen | 0, 0 | 123, 4,094 |
| Cut off | 0, 7 | 95, 229 |
| Restarted in turn | 0, 2 | 159, 940 |

All of nginx's failures were over gRPC. Trips and routes were refused in every row. At the whole rate the rolling restart
collapsed: 216,482 of 585,301 matching calls failed, and at times HAProxy's checks timed out on every node. Two nodes of four
threads have too little room for that rate, and the short tries then multiply the load. A budget for retries would bound that,
and is the next thing to try.

Limits that remain:

- When the balancer or every node stalls for longer than the three short tries, the long try may meet a frozen node that
  has not been taken out yet, and wait there. We saw 1.2 s.
- The short tries multiply the work of queries that take over 80 ms by up to four.
- If every node fails its checks for 2 s, HAProxy answers 503 until one passes again.
- With the machine so full that the load tool ran 500 ms late, nginx reset a few gRPC calls in 10,000. We suspect the same
  timeout between header and body, and know of no setting that holds a gRPC header back.
