# A stopped store refused every plain call after a minute

Status: fixed, and now by [votes that outlast a restart](../lasting-votes.md) in place of the fix below. Found by a tester (a model) while testing 0.9.0.

**Seen.** After a volume was restored, the store stopped. From 60 s on all calls with no floor got 503, for lack of a lease.

**Cause.** The snapshot in service names the ingest nodes' earlier lives. Only those could grant it or confirm its seats, and a stop lets no
snapshot that names the new lives into service.

**Fix.** A member whose store has been stopped for 3 s says so in its notes, and its grants then count for the life that the snapshot names
at its URL. A majority of those makes a lease, also for a query node that has restarted. A switch to a snapshot that names only dead lives
would not wait for such grants, so no node begins one within 3 s of being stopped or of hearing such a note. Confirming seats instead was
weighed on paper: it does nothing for a restarted voter.

**Test.** `SeatStory.AStoppedStoresRestartedMembersGrantForAsLongAsItIsStopped`.

**Cost.** A field in `Note`, which 0.9.0 ignores. The first switch after a stop [can wait](stop-ends-with-refusals.md). If every node that knows of a later switch is cut
off from the restored majority, that majority grants the snapshot before it, just as it would go on if no witness had stopped it.
