# A batch across nodes that outlasted its snapshot never ended

Status: fixed within a bound on memory, but a late refusal is open. Found by a tester (a model) while testing 0.9.0.

**Seen.** Two query nodes shared a map, with no fault. In batches of 500 they answered 27,000 routes in 15 s. As three batches of 9,000, all failed after 27 to 30 s.

**Cause.** A replica kept a snapshot for 5 to 10 s, and then answered pieces with `aborted`. The batch threw all results away and started again, with the same end. So would any other long call.

**Fix.** A large call that has run for half a second claims its snapshot, on its own node and on the replicas of the regions that its node lacks (`query/engine/claims.h`). The tester's three batches, of 7,500 on that machine, now end in 19 to 21 s.

Keeping a snapshot while pieces ask for it needs no new method, but was not built: a batch sends none while it works on its own regions.

**Tests.** `StreetBatch.ALongOneEndsUnderItsSnapshotThoughAReplicaHasMovedOn` and `Street.AShelfKeepsTheOldestClaimedSnapshotsThatFitUntilTheirClaimsLapse`.

**Cost.** A new method between nodes, which those of 0.9.0 refuse. A node may keep older costs, without labels, for as many segments as it may hold: up to about a quarter of its memory.

**Shared cells.** At first each claimed snapshot counted whole, so a node that was over half full kept only the oldest, however little had changed. Each now counts for the cells that it does not share. The test is `Shelf.AFullOneKeepsEveryClaimedSnapshotWhileFewCellsChange`.

**A late refusal.** After [the bound on waiting batches](calls-waiting-batches-fill-memory.md), the tester's case failed again. Two batches of 9,250 routes with alternatives grew side by side, and one got 429 after 23 s.

An attempt had a batch reserve room for all of its results from the 200th on, at their mean size. In two runs, one batch was refused after 3 s, but others after 11 and 30 s, so it was undone. A batch first asks for room only after its local calls, and routes across regions are probably longer than those. Reserving the most at once was not tried: two nodes with a batch each would refuse each other's shares.

Another reserved by the first routes, local ones too, and let a batch grow to twice that unasked. The case then passed, but [small batches refused each other](end-small-batches-are-all-refused.md), so that was undone too. `LongRoutes.ABatchThatWasLetInIsNotRefusedLateForSomewhatLongerOnes` is the expected failure.

**What stays open.** If most cells change with each snapshot, such a node still keeps only the oldest. Long calls under later ones start again meanwhile, and may time out. They cannot use the oldest, as answers would go back. A further copy does not fit: of 400 bytes a segment, up to 200 are in use, 100 are for the oldest, and the map's pages need the rest. That leaves waiting, as in any overload.
