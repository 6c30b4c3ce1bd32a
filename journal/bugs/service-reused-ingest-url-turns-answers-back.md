# Answers went back after a blank ingest node was started at the URL of one that still ran

Status: fixed. Found by a tester (a model) while reading the rules of leases.

**Seen.** An ingest node was cut from all but one query node. Its address moved, and a blank node rebuilt there. Before the next switch, the network split
between the two, each with one other ingest node. The old one's query node stayed ready, and answered from the old snapshot while the other side moved on. That was 5 of 5 runs.

**Cause.** An ingest node speaks for earlier runs at its URL, so the new node and one peer cleared the switch. But the old run and the other peer still gave a lease.

**Fix.** A grant names the store's epochs that its sender knows. A holder does not count a run's grant together with one that names a later epoch at its URL. Every majority has a node that
the new one caught up from. That node's earlier grants must end first, so the new one speaks for earlier runs only from 2 s after it has caught up. The tester's case passed 3 of 3 runs.

**The first form of the fix stalled calls.** A tester (a model) found that restarts of ingest nodes held up every query for up to 1.7 s. A later epoch cancelled grants that
the dead run had already given, and a switch could be set 2 s ahead, beyond the query voters' grants. Earlier grants now run out together.

**The second form trusted a timer.** Grants named epochs from a status that was up to 300 ms old. The same tester paused the peer just as the new node had caught up, and answers went back
for 1.5 s in 5 of 10 runs. The store now publishes an epoch before it replies, and each grant reads the epochs anew.

Without a wait of 500 ms before a restarted node helps with a switch, calls waited over 0.3 s in 7 of 24 restarts of one node while another was down. With it none of 24 did, and before all this 3 of 24.

**Tests.** `ReusedIngestUrl.*` in `tests/snapshot/leases_test.cc`. Each half of the fix has one that fails without it. `WitnessedEpoch.IsInEveryGrantOnceTheNewNodeCounts` covers the paused peer.

**Cost.** Notes have three more fields, and nodes of 0.7.0 give no protection. A switch that needs a restarted ingest node can wait 2 s, unless its last run is known
to be gone. A node that reopens its store gives no lease until it has caught up.
