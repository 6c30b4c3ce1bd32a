# An old queue outlasts an outage

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** After eight hours with all nodes down, a road of 32 s was answered as 137 s, unmarked, as soon as other cars made the place fresh.

**Cause.** Ordinary traffic made up for at most 240 s of any pause, and one round counted as at most 600 s. The first estimate also went by the zones' paces from before the pause.

**Fix.** See [old queues](../old-queues.md), which also has the failed attempts and the cost.

**Tests.** `OldQueues.AreGoneAfterTenMinutesWhateverBecameOfTheFeed` and `OldQueues.AWaitAtLightsFadesByAllOfAnOutage`.
