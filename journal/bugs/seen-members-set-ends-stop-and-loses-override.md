# `members set` ended the stop for a lost order

Status: fixed. Found by a tester (a model). No release stops for a lost order.

**Seen.** The store had [stopped for an override](plain-cp-over-own-files.md) that only a dead node held. Replacing that node ended the stop, and the override was gone in silence.

**Cause.** An order is not missed once its writer is no member, which was meant for salvages.

**Fix.** A stopped node leads no change of members. `LostOrder.KeepsItsHolderAMember` shows it, and the tester's case passes.

**Cost.** An operator must first bring the data back or accept its loss. A change that begins before any query node has told of the order is not refused.
