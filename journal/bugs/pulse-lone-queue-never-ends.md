# A queue on a quiet road never ends

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** Three to six cars crawled for 1 km between two towns. Eleven minutes later, unmarked answers still had 210 to 380 s of their delay.

**Cause.** A queue that is not deep is learned as ordinary traffic too. That had no date, did not fade where no fix came, and was lent to the roads around for half an hour.

**Fix.** See [old queues](../old-queues.md), which also has the failed attempts and the cost.

**Test.** `OldQueues.AreGoneAfterTenMinutesWhateverBecameOfTheFeed`.
