# In an upgrade, a departure that could never fit asked for retries

Status: fixed. Found by a tester (a model) in the fix of [rec-too-wide-departure-fails-whole-batch](rec-too-wide-departure-fails-whole-batch.md), before its release.

**Seen.** Below feature level 2, its batch got 429 with `Retry-After`, on one node only after 29 s.

**Cause.** A new node made that error a result, and its peer took such a result for an overload, as one from 0.9.0 is.

**Fix.** Below level 2 it fails the batch at once, and asks for no retry.

**Test.** `Engine.ADepartureThatCanNeverFitAsksForNoRetryOfItsBatch`.

**Cost.** Until the upgrade ended, one such call still failed its batch. That rule went with the support for live nodes of 0.9.0 ([one door](../one-door.md)).
