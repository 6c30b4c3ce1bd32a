# An idle node of the advised size refused a lawful batch for good

Status: fixed. Found by a tester (a model). It came with [the one budget](../charged-before-taken.md), and was in no release.

**Seen.** A node with 800 MiB for 1.95 M segments refused a `Batch` of 11.7 MB of JSON on each of 20 tries, and said to try again.

**Cause.** The body and its decoded form weigh 60 MB. Requests had a share of little more than a sixteenth of the budget, and large ones only three quarters of that. Nothing gives way to a charge that is over its share.

**Fix.** A holder beside which at most 34 MiB are held, which allows for its own call's body, may overdraw. `MemoryBudget::try_overdraw` grants that only if all that the kernel cannot evict then fits the limit, with every floor counted as full. If labels stand in the way, they are dropped and a retry passes. Requests of up to 1 MiB keep a quarter of the floor meanwhile.

**Not chosen.** A floor as large as the largest request, about 170 MiB, would be kept from labels at all times, and would be granted even where it cannot fit. So would a lone request that was let through unchecked.

**Cost.** Such a request may evict some of the map's pages, and labels stay smaller for two minutes after it. A node that has no room for it even without labels and pages still refuses it.

**Tests.** `SmallNode.OneLargeRequestPassesAndLeavesOnlyOrdinaryOnesTheirQuarter`, `SmallNode.ALoneRequestTakesOnlyWhatTheKernelOrTheLabelsCanGiveUp` and `SmallNode.LabelsGiveWayToALoneRequest`.
