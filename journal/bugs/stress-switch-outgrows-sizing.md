# A switch stored whole checkpoints of the next map's regions

Status: fixed for the disk, and open for memory. Found by a tester (a model).

**Seen.** On 20 million segments the store grew from 0.8 GB to as much as 7.6 GB, and traffic nodes took over three times their memory.

**Cause.** The room for whole states was shared out by the sizes in the next map's seals, which are blank.

**Fix.** It goes by the served map's.

**Test.** `Round.TheNextMapGetsNoRoomForWholeStatesIfTheServedOneHasNone`.

**Cost.** None.

**Memory.** The case, which has no week, now passes narrowly: 2.7 times the memory and 2.0 GB of disk, in 75 s. But its peak of 18 GB is no lower than before.
With a week and 2.5 M drivers, the traffic nodes went from 5.3 GB to 15.3 GB in a switch, 8.9 GB after it, and 22.4 GB in a roll-back that followed at once.
Before [the fixes for stalls](size-switch-stalls-under-large-fleet.md), the peaks were 16.5 and 23.9 GB. No test shows it, as it needs the large map.

**Tried.** Trimming the heap every 5 s while a node has regions of two maps gave 15.7 and 24.1 GB, on busier cores. So the memory seems to be in use.

**A heap profile** of one traffic node, with 1 M segments and 125,000 drivers, had 1.3 GB at the peak of a roll-back, and about 0.4 GB in calm.

- 230 MB were packed blobs that kept the capacity of their unpacked size. That is fixed (`PackedBytes.TakeNoMoreMemoryThanTheirPackedSize`).
  In three runs each, in turn, the node's peak in a switch fell from 1,329 to 1,350 MB to 1,155 to 1,199. That of the roll-back stayed at about 1,415 MB, so it is still over three times the usual.
- About 180 MB were copies for whole checkpoints, which a large fleet does not make.
- 73 MB were inherited drivers. A new region gets all those of every old region that overlaps it, and passes them on in a roll-back. They have no places to choose them by.

**In 0.11.1,** inherited drivers [no longer spread](brink-map-switches-fill-disk.md), and the leader gives no region of the next map an owner until all of them fit (`Switching.TrafficNodesStartNoneOfAMapUntilAllOfItFits`).
It goes by what a segment of the served map takes, so the memory of a replay has only the tenth that is always kept free.
A traffic node's peak still [grows with each move](../ending-a-switch.md#runs), from 1.3 to 1.6 times its usual memory in four.
