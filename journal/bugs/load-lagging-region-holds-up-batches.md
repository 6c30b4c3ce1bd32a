# A region that is far behind holds up other regions' probes

Status: open. It is a cost of [refusing batches in place of probes](../lost-zone.md#rules-that-went).

**Cause.** Senders repeat only a batch that failed, so one with any probe for that region is refused whole.

**Test.** `LaggingRegion.NeverHoldsUpTheProbesOfOtherRegions` is an expected failure.
