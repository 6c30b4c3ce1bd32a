# Salvage on a rebuilding node threw out a healthy majority

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The guard looked only at a node that had caught up. In any phase the node now asks its peers first. It refuses if one of
them works with a majority, or if a majority with sound disks answers.

Tests: `DiskStory.ANodeThatIsRebuildingIsNotSalvagedWhileAMajorityIsUp`, `ANodeThatWaitsForSoundDisksCanBeSalvaged`.
Cost: the command takes up to a second longer.
