# A roll-back across `members set` can stall a store of two

Status: fixed in 0.11.1. Found by a tester (a model), in seed 50311 of `Ledger.AgreesInAllThatWasWitnessedWhenMachinesAreRestored`. It fails at a4623a82 too. Later changes have moved that seed's timing.

**Seen.** With no anchors, three members were cut to two. One of those was rolled back to before that, and went on with the removed node. A query node stopped that store, rightly. Another roll-back followed.
When the other member returned, it stayed `catching up, but the ingest node that has the newest probes went silent`, so there was no majority. `members salvage` was refused, as both members were up. Nothing was confirmed meanwhile.

**Cause.** The returning node's copy of the restored node's log had entries that its own lost snapshot had settled. `Logs::take` lets no entry of an earlier start displace settled ones, as it may be an orphan in a late page.
The restored node had started twice, so the first entry after the fork was of an earlier start, and was refused for ever. Usually a later snapshot lets the node skip that entry, but a stopped store or one with no majority makes none.
The change of members only took the majority away: three members stall in the same way. This was found by reading, and then shown by a test that ends in the same state.

**Fix.** An entry is no orphan if the writer's cutoffs lead back to it, so it may displace settled ones. Those have been put by before.

**Test.** `DiskStory.AfterAForkThePeerCatchesUpThoughTheRestoredNodeHasStartedAgainAndNoSnapshotCame`. The seed itself was not run again.

**Cost.** None.
