# A follower dropped its state before its new copy had come

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** An owner crashed again while its follower was fetching a new copy. The follower took over from a checkpoint, though it had had a state that was seconds old.

**Cause.** `Follower::copy_from` made room as soon as the owner had answered. Only loading the copy needs that room.

**Fix.** The old state, and the clock that belongs to it, stay until the last part has arrived.

**Cost.** The node holds the old state beside the packed copy for as long as the fetch takes. It already held the new state beside that copy while loading, so the peak should be the same. That was not measured.

**Test.** `Followers.KeepTheirStateUntilTheirNewCopyHasArrived`.
