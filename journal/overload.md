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
- Lateness must last 400 ms before it makes the first cut. At first it cut at once, and a client that was opening its TLS
  connections, or had itself stalled, failed calls on an idle cluster: 153 and 212 after three pauses of 80 ms, and now
  none. The figures above are from before this change. After it, 96,000 calls a second on a capacity of 48,000 left 37,000 to
  39,000 served, and no matching call failed. But a load that starts at once on three replicas of a hot region cost 9 matching
  calls in one of two runs, and none in one run before. The 400 ms are the suspect, unproven.
- The window ends 10 s after its last cut. At first it lasted for as long as it held calls back, so a client that sent
  500 calls in each burst needed 500 bursts to get out of it.

A plain HTTP client needs none of this: it has one call in flight on each connection, which is a window already.

## Memory is an overload too

Of 36 query nodes of 4 GiB at 60 M segments, the first three to join were given the whole map, and ran out of memory.
Later, under more load than they could take, nodes fell behind, their regions were copied to the others, and those died
in turn until one was left. `--max-segments` would have prevented both, but had no default. It now follows from the
node's memory, and the same overload then killed none.
