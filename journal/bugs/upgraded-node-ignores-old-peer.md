# An upgraded node took its older peer to hold no snapshot

Status: fixed in 0.11.1. Found by a tester (a model), with real processes, before the release.

**Seen.** The first ingest node of an upgrade missed a snapshot, and another node crashed. The upgraded node never voted, though the third node had all the data.

**Cause.** Releases up to 0.11.0 do not say which is their newest snapshot, and `hold_all_named` read that as none.

**Fix.** A sound peer that has published a snapshot, but names none, is taken to hold those that the query nodes name. Orders are checked as before.

**Test.** `StoreStory.APeerOfAnEarlierReleaseIsNotTakenToHoldNoSnapshot`.

**Cost.** If such a peer does lack a named snapshot, the store starts and then stops, as in 0.11.0, instead of waiting.
