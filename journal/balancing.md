# Which replica gets a call

## The problem

Sixteen query nodes answered 61% of four times what four did, and 64 answered 46%. Each call went to the less busy of two
random replicas. With many replicas nearly every call then travels alone, and pays for a packet and a wake-up on both
sides. On the test machines, whose network is a tunnel on their own cores, that costs about as much as the answer.

## Options

Sixteen nodes of two cores with one thread each, 20 M segments, the probes flowing, and eight load machines. Runs of 15
or 20 s in turn on one cluster; each figure is one run. The hosts were shared, and repeats differ by 10% and more.

| Design | Saturated, 24 client threads, 1,000 calls/s | Saturated, 8 threads | Matching p99 under the mission load, ms | Packets a client sends there, 1,000/s |
|---|---|---|---|---|
| The less busy of two, for each call | 193, 194 | 226, 215 | 12.8, 15.1 | 18.4, 18.2 |
| A fixed replica for each client and region, by hash, left when it leads by 16 or 32 calls | 203, 209 | 212 | 12.5 | 16.7 |
| Streaks of 200 ms, ended by a lead of 48 calls | 202, 202 | | | |
| Streaks of 50 ms, lead 16 | 223, 216 | 270 | 12.8 | 14.6 |
| Streaks of 20 ms, lead 16 | | 237 | 9.0 | 15.3 |
| Streaks of 5 ms, lead 16 | | 256 | 10.7 | 15.1 |
| Streaks of 20 ms, lead 6 | | 250 | 7.0, 7.9 | 15.6, 15.9 |

Streaks of 10 to 30 ms with a lead of 8 were chosen. They gain about 15% of throughput and nearly half of the p99. On four
nodes, where calls share packets anyway, they gain 4%.

## Nodes on slower machines

In the hot-region case the busiest node was sometimes over 1.3 times the mean, and always one of the same few. Sixteen nodes
at 1.2 times the mission's load; each figure is a run's worst window of 10 s, from 10 s after each change.

| Choice of replica | Busiest over mean |
|---|---|
| Two neighbours in the view; a fully busy node counts as 2 more calls in flight | 1.26, 1.33, 1.26 |
| The same, and it counts as 8 | 1.23, 1.28 |
| Any two, and 8 (chosen) | 1.22, 1.27, 1.24 |

The gain is small in the worst window, and clearer once things have settled, where 1.11 to 1.16 is usual. We had taken the
next node in the list for a second random one, but a node was then only ever compared with its two neighbours.

## Wrong guesses

- We expected fixed subsets to win, since they leave a node the fewest connections. But packets are shared only by calls
  that a client makes in one turn of its loop, and a streak gets all of those. The subsets added imbalance for nothing
  more: under the mission load nodes used 0.48 to 0.74 cores, against 0.55 to 0.65.
- We expected to trade latency for throughput, as a streak queues calls behind each other. With a small lead, the CPU
  that it frees is worth more.
- A streak at first went on when its node had no call in flight. That shares nothing, and made a slow client lopsided.

## What is left

On quicker hosts, with one load machine for every four nodes, 16 nodes reached 74% of linear and 64 reached 58%, and 0.2.0 on
the same machines 84% and 63% of its lower rate at four. Both answer as many calls at 64. The share mostly says how well one
client's calls share packets on four nodes.

A client still sends a packet for every two or three calls, because its calls fall in 33 regions that no one node holds.
Only waiting would put more in a packet, and [a loop that waits](transport.md) lost.
