# An ingest node with lossy links makes closures late

Status: open. Found by a tester (a model), with real processes of 0.11.0, in 3 runs of 3.

**Seen.** One of three ingest nodes lost a quarter of the packets on its links to the other nodes. About half of the closures, all set through a sound node, took over the promised 10 s to show, and the slowest took 18 to 25 s. With a loss of 15% the slowest took 9.7 s, and with the node cut off altogether, 7 s. `status` also called both sound traffic nodes sick.

**Likely cause.** This is a guess from reading. `StoreClient::Nodes::call` leaves an ingest node only when an attempt fails or its reply is stale, so owners go on reading and storing through the lossy node. `SickNodes::choose_avoided` avoids only query nodes, and a sick ingest node can keep the lead.

**Why it stays.** No fix was tried.

**Test.** There is none. The simulated network has no loss for one node alone. Stalling all of the first leader's links again and again, for up to 0.1 to 4 s and with 20 ms between stalls, did not show it: on one seed the slowest of eight closures took 6.3 s. That was worst with stalls of up to 0.1 and 0.3 s, which fits the guess, as longer ones make attempts fail.
