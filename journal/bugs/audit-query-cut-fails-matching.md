# Calls failed for half a second when query nodes were cut from each other

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A node took the detour through an ingest node only after 500 ms of silence, and a matching call has 300 ms.

It now does once the first replica that it tried has been silent for 90 ms, and the others that it tried have said nothing
in that time either. For 500 ms after that, the first hedges suffice, as a call may need two pieces in turn. No detour is
taken while a replica that has the piece answers other calls, or after a refusal for overload. Before, one frozen replica
was enough to send a busy region's pieces through the ingest nodes.

Tests: `Split.AQueryNodeGoesRoundACutFromItsFirstMoment` and `AQueryNodeTakesNoDetourRoundReplicasThatAreOnlyBusy`.

Cost: if all of a region's replicas stall for over 90 ms, its pieces go through the ingest nodes meanwhile.
