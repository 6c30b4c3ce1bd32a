# A store that waited for lost data refused a salvage

Status: fixed in 0.11.1. Found by a tester (a model), with real processes, before the release.

**Seen.** One ingest node was gone for good, and another's volume was restored. The two that were up rightly waited, but `members salvage` said that a majority was up.

**Cause.** `is_majority_up` counted the node's own disk, though nothing had vouched for it.

**Fix.** It counts that disk only once something has. Peers do not say whether they wait, so the refusal now says to salvage a node that does.

**Test.** `DefaultAnchor.AStoreThatWaitsForDataThatIsGoneCanBeSalvaged`.

**Cost.** A salvage is also accepted while two of three nodes merely wait for query nodes that would have come.
