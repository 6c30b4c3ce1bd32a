# After a full restart, motorbikes lost their own speeds in silence

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** Their feed had paused. They got 156 s for 360 s, unmarked.

**Cause.** [The same fault](check-restart-drops-cars-speeds-for-motorbikes.md) was mended only for the cars' side.

**Fix.** One rule serves both sides.

**Tests.** `Borrowing.SoDoMotorbikes`.

**Cost.** Such a place is degraded for motorbikes until their feed is back, or for ten minutes.
