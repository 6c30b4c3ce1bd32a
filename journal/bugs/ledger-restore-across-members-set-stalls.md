# A roll-back across `members set` can stall a store of two

Status: open. Found by a tester (a model), in seed 50311 of `Ledger.AgreesInAllThatWasWitnessedWhenMachinesAreRestored`. It fails at a4623a82 too. Later changes have moved that seed's timing, and there is no test.

**Seen.** With no anchors, three members were cut to two. One of those was rolled back to before that, and went on with the removed node. A query node stopped that store, rightly. Another roll-back followed.
When the other member returned, it stayed `catching up, but the ingest node that has the newest probes went silent`, so there was no majority. `members salvage` was refused, as both members were up. Nothing was confirmed meanwhile.

**Cause.** The returning node waits for the restored one's log to reach its new epoch, but its copy stays at its end from before the fork. Why it takes no page is not traced.

**Way out.** Stop the restored node, and salvage the other. In that seed the salvage was then accepted.
