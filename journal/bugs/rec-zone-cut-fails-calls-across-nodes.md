# Calls failed in a cut between two zones, though the third had a way round

Status: fixed. Found by a tester (a model).

**Seen.** Zones a and b were cut from each other. Of 3,944 calls across their query nodes, 8 failed, some after their whole 30 s. None does now.

**Cause.** A piece's detour could lead to the ingest node of the caller's own zone, which was behind the same cut. It answered for its life and kept the piece, so the caller tried no other.

**Fix.** That node takes a detour as a query node does, through an ingest node of another zone. `Kestrel-Relayed` keeps the piece from going further. A large piece whose detour is lost gets the next without a budget.

Two other ways were weighed on paper. If the caller tried each ingest node in turn, a slow piece would be worked on three times. If the ingest node gave up, a replica's short stall would fail calls.

**Test.** `relay_test`: `CutOffRelay`.

**Cost.** While all of a region's replicas are silent, its pieces pass through two ingest nodes. An ingest node of 0.9.0 still keeps them.
