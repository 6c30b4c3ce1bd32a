# Ignored labels stopped commits to Kafka

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** A label of over 40 bytes, or a partition with only unwanted vehicles, held offsets for good.

Another tester found it as `conn-long-label-stops-commits`.

**Cause.** A reply cuts labels, so the count of stored probes did not add up, and none was believed. Unwanted probes never reached a batch.

**Fix.** Cut labels are compared by their start. If a reply omits labels, those that came before its last are known to be stored. Unwanted probes go with a batch, and move the offset unless nothing has been stored since a bad probe.

**Tests.** `Pusher.KnowsWhatIsStoredThoughAReplyCutsOrOmitsLabels` and `Pusher.IsDoneWithUnwantedProbesUnlessNothingIsStoredSinceABadOne`. The first replaces an assertion that no probe counts as stored if a label is omitted.

**Cost.** None was seen.
