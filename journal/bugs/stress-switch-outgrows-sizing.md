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

**Tried.** Trimming the heap every 5 s while a node has regions of two maps gave 15.7 and 24.1 GB, on busier cores. So the memory seems to be in use. No heap profile was made.
