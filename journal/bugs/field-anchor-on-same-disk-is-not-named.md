# An anchor on another partition of the data's disk passed for safe

Status: fixed in 0.11.1. Found by a tester (a model), on a loop device.

**Seen.** `status` warned only if the anchor and the data shared a file system, though a cloud's snapshot is of the whole disk.

**Cause.** The check compared `st_dev`.

**Fix.** It follows partitions, logical volumes and arrays down to their disks. If the kernel names no disk, as on btrfs, the two may share one. Such an anchor is named, and [vouches for nothing](../safe-default.md).

**Tests.** `FileSystem.PartitionsAndLogicalVolumesShareTheirDisk` and `AnchorStory.NorDoesOneThatWasRestoredWithTheDiskThatItShares`.

**Cost.** An anchor on btrfs, ZFS or NFS does not vouch even if it is on another disk. A logical volume's serial is still its `dm/uuid`, which a restored copy keeps, so such a copy does not show as moved.
