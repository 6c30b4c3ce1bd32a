# A batch across nodes that outlasted its snapshot never ended

Status: fixed, within a bound on memory. Found by a tester (a model) while testing 0.9.0.

**Seen.** Two query nodes shared a map, with no fault. In batches of 500 they answered 27,000 routes in 15 s. As three batches of 9,000, all failed after 27 to 30 s.

**Cause.** A replica kept a snapshot for 5 to 10 s, and then answered pieces with `aborted`. The batch threw all results away and started again, with the same end. So would any other long call.

**Fix.** A large call that has run for half a second claims its snapshot, on its own node and on the replicas of the regions that its node lacks (`query/claims.h`). The tester's three batches, of 7,500 on that machine, now end in 19 to 21 s.

Keeping a snapshot while pieces ask for it needs no new method, but was not built: a batch sends none while it works on its own regions.

**Tests.** `StreetBatch.ALongOneEndsUnderItsSnapshotThoughAReplicaHasMovedOn` and `Street.AShelfKeepsTheOldestClaimedSnapshotsThatFitUntilTheirClaimsLapse`.

**Cost.** A new method between nodes, which those of 0.9.0 refuse. A node may keep older costs, without labels, for as many segments as it may hold: up to about a quarter of its memory.

**Left.** So a node that is over half full keeps only the oldest claimed snapshot. Long calls under later ones start again meanwhile, and may time out.
