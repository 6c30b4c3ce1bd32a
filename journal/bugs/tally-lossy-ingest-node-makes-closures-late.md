# An ingest node with lossy links makes closures late

Status: fixed. Found by a tester (a model), with real processes of 0.11.0, in 3 runs of 3.

**Seen.** One of three ingest nodes lost a quarter of the packets on its links to the other nodes. About half of the closures, all set through a sound node, took over the promised 10 s to show, and the slowest took 18 to 25 s. With a loss of 15% the slowest took 9.7 s, and with the node cut off altogether, 7 s. `status` also called both sound traffic nodes sick.

**Cause.** `StoreClient::Nodes::call` leaves an ingest node only when an attempt fails or its reply is stale, so owners go on reading and storing through the lossy node. `SickNodes::choose_avoided` avoids only query nodes, and a sick ingest node can keep the lead.

**Fix.** A poor link is treated as a lost one, in two places. Both compare a node with its peers, so a cluster that is slow as a whole changes nothing.

1. Every client of the store times its roll calls. A node that takes over 190 ms, and four times as long as most, is a last resort for 5 s, or for 30 s if that happens again (`store::PoorLinks`). A roll call waits for the node's disk, so a slow one counts too.
2. An ingest node takes the lead if over a quarter of the time lies in gaps between the leader's heartbeats, and most other ingest nodes have a quarter of that. Each does so at most once in five minutes.

With real processes, the slowest of 27 closures then took 6.7 s, and 6.4 s with the node cut off. That is one run. With the first part alone, 10 of 27 were late, and the slowest took 15 s.

**A failed attempt.** That run was meant to have both parts. But the leader's heartbeats were compared with those of all nodes, and only ingest nodes call a node that does not lead. The simulation passed all the same.

**Rejected.** Hedging every read would send megabytes twice whenever the reader's own link or the whole store is slow.

**Tests.** `PoorIngestNode.*` and `ReaderNearC.LeavesItWhileItsLinkLosesPacketsAndComesBack`. The simulated network can now delay one node's messages as TCP does after a loss.

**Cost.** Reads leave the zone while its ingest node is passed over.

**Left.** `status` can still call a sound traffic node sick, as its heartbeats and roll calls to the lossy node are sent again.
