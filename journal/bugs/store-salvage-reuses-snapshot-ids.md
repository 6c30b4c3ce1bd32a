# After clocks had been ahead, a salvage gave old snapshot ids new weights

Status: fixed. Found by a tester (a model) while salvaging a node that had lagged.

**Seen.** The clocks had been a day ahead for 6 s. After a later salvage, 5 of 5 ids that answers had named exported other weights, and
answers stood still for as long as the node had been away.

**Cause.** Ids that are ahead of the calendar count up by one, and only the calendar lifted them over those that a salvage had lost.

**Fix.** The first snapshot after a salvage skips 2^20 ids, which is 60 days' worth at the default period. So does one after any node has
named an id that the store does not have, and it counts from that id.

**Tests.** `SnapshotIds.AreNotUsedAgainAfterASalvageThoughTheClocksWereAhead` and `PassOneThatAQueryNodeHasAndTheStoreHasLost`.

**Cost.** Ids then run up to 17 minutes ahead of the calendar, by which an archive files them. Rosters and `AcceptedReply` have a new field.
