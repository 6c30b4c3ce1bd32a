# An old disk was believed on the word of an unsound one

Status: fixed. Found by a model, in the simulation, on [new seeds](../many-seeds.md). It was not tried with real processes.

**Seen.** Seed 2214 of `StoreUnderFaults.KeepsItsPromises` reported a fork, though every sound member knew that the disk was old. In the same scene by hand, a majority served without an acknowledged batch until the third member was back.

**Cause.** The disk was from before a change of members. The only node that answered its survey had been removed by that change, and knew that its own disk had lost writes. By the old members those two were a quorum, so the node trusted its disk. It then made a majority with a new member.

**Fix.** A node that trusts its disk ends its survey only once sound disks meet every quorum, or all voters have answered. Catching up already demanded as much.

**Test.** `DiskStory.AnOldDiskIsNotBelievedOnTheWordOfARemovedNodeWhoseDiskIsUnsound`.

**What stays.** A sound node that was merely away can [still vouch for an old disk](store-old-disk-loses-override.md).

**Cost.** This is by reading. Of three nodes, let one be out of reach and one be unsound. If the third restarts, it now waits as if it were alone, and announces no stored snapshot until a sound peer answers or it is salvaged.
The store took no writes then before either, unless the unsound node could reach both of the others.
