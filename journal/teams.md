# Teams, and a home for each caller

## The problem

Each region lay on three nodes, and on more when it was hot. So every caller talked to every node, few calls shared a
packet, and a stock client's call nearly always took a second hop. Scale-out was 70% of linear at 32 nodes, and plain HTTP
callers had a matching p99 of 27 to 98 ms. A trial on 32 nodes of 2 cores separated the two cures: whole copies alone left
the library at 514,000 calls a second, against about 520,000, and a home node for each thread raised it to 917,000.

## Options

| Option | Outcome |
|---|---|
| Regions spread thin, copied by load, and streaks of calls to one replica | Lost. It is `experiments/spread_regions.patch` |
| Every region on every node | Not possible on small nodes: a copy of 60 M segments takes 10 GB and half a core |
| Teams, with a fixed home for each thread | The trial failed 900 trips at twice the mission's rate |
| Homes dealt out by the leader | Not built. It needs a list of clients, and does not know what each one sends |
| Teams, random homes that move by the reported load, and spilling | Chosen |

The table gives the query nodes' cores for the same calls, on 12 nodes of one thread and 2 M segments, with no probes. Each
figure is one run of 10 s. The three clusters ran at the same time on a machine with twice as many busy threads as cores, so
latencies meant nothing. Neither did a first run through the library, in which the load tool fell a second behind.

| Calls | Spread thin | Teams of one | Teams of two |
|---|---|---|---|
| Library, 2 threads, 29,000 a second | 1.70 | 1.09 | 1.48 |
| 200 HTTP/1.1 clients, 14,500 a second | 2.64 | 1.56 | 2.53 |
| 200 gRPC clients, 14,500 a second | 2.44 | 1.59 | 2.22 |

Most of the gain needs teams of one. In a team of two, half of a stock client's calls still take a second hop.

## Forming teams

Their number has since come to [follow demand](copies-by-demand.md).

A team needs room for the map, and for half of its other members to copy the largest region. The first rule left that room
on every member. With regions of up to 6 M segments, it would have made a team of eleven 4 GiB nodes at 60 M, where the rule
that shipped makes one of seven, and six would hold the map with no room to share a hot region.

A copy is never dropped just because it is idle, which removed the timers for shrinking and the moves for balance.
One timer has since come back, for [a region that has cooled](bugs/load-cooled-region-keeps-copies.md). A team
that loses a node lends the rest to other teams, and they keep their regions, so it forms again with no move.

I had expected teams to end all placement by load. They do for teams of one. In a larger team one member holds the downtown,
so that region must still be copied within the team. The steps, in simulation with teams of four and five:

| Rule | Busiest node over the mean, in the worst 250 ms |
|---|---|
| Copy the busiest node's hottest region where there is room | 1.96, since no teammate had room for it |
| Also hand quiet regions to teammates to make room, and try lesser regions | 1.47. A region that was too much for one node was no denser than the others |
| Also let such a region push out any that is not | 1.35 to 1.41, and regions kept moving with the noise in the loads |
| Act only on unevenness that lasts 1.5 s | About 1.3, and at rest. Over 10 s it is within 1.2 |

## Homes

`tests/client/many_callers_test.cc` runs 16 real balancers against 8 simulated nodes with the real shedder. It found two
faults that short runs on real processes had not.

| Client | Failed at 70% load, in 10 s | Served at twice the capacity | Failed from 1 s to 4 s after that |
|---|---|---|---|
| Spills when its home is 10 ms late, and stays at home if three teams are | 1,772 | 90% | 282 |
| Also hedges no trip while its node answers others | 0 | | 128 |
| Also takes the least busy of the three | 0 | 97% | 0 |

A home may queue for 10 ms, and a hedge went out after 4 ms, so hedges carried one node's queue to all. No matching call
failed in the overload. In the 2 s after a node was killed, frozen or cut off, no call failed and the matching p99 was 2.2 ms at most.

Two real nodes on the overloaded machine could not confirm this. They got 1.62 cores when their capacity was measured, and
1.15 in the runs at 70% and 200% of it, so trips were refused in both. At 200% they answered 29,100 calls for each
core-second, against 32,100 at capacity, and every matching call.

## The leader's traffic

The view has a byte for each node, and a layout that grows with the nodes. Every heartbeat's reply carried it, which was
62 kB for each of 1,000 nodes and second in a failure, on a map of 200 regions. The leader now gives it to 32 nodes, and refers
the others to those. With 40 regions, while a twentieth of the nodes die, it sends 1,316 bytes for each node and second at
200 nodes, and 1,419 at 1,000. The 32 share the part that still grows with the square. Beyond a few thousand nodes they would
need a further level.

## Spreading snapshots

Each region's speeds spread down a tree of their own, three levels deep at 200 nodes. With whole copies two things were wrong.
A node that was loading a region or lagging on it was outside the tree and asked an ingest node, and now that can be most of
the cluster. It asks a node in the tree instead. And a node with one staging thread fetched its regions in turn, paying each
tree's depth one after another. It now asks for all at once. Both were found by reading, and neither was timed here.
