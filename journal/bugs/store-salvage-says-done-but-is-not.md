# `members salvage` exited 0 and did nothing

Status: fixed.

**Seen.** Found by a tester (a model) while salvaging a node that had been down when the store grew to five. Another
survivor ran. The node went on waiting for a majority.

**Cause.** The node drew its ballot only above those that it knew, so the other survivor's members outranked it. The
command did not wait for the outcome.

**Fix.** The ballot is above those of all peers that answer, and the command returns once the node counts. If a survivor
with a higher ballot starts only later, the node may wait again, and a second salvage settles that.

**Test.** `DiskStory.ANodeThatMissedAChangeOfMembersCanBeSalvagedBesideOneThatDidNot`. No cost.
