# A matrix of two slots could not be recomputed

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A pair was timed under the later slot, but the reply had its driver's position under the first, where the driver had been turned round. The formula gave 380 s for 327 s.

**Cause.** A reply had one placement for each point, that of the first slot.

**Fix.** It now has those that the point's pairs use. See [A pair has its own slot](../pairs-own-slot.md). `verify` checks each pair's positions under its own metric, and no longer lets a pair keep the first slot.

**Tests.** `Pairs.HaveTheirOwnSlotAndPlacesInAnyCall`.
