# A switch stored whole checkpoints of the next map's regions

Status: its named cause is fixed, but the sizes have not been measured again. Found by a tester (a model).

**Seen.** On 20 million segments the store grew from 0.8 GB to as much as 7.6 GB, and traffic nodes took over three times their memory.

**Cause.** The room for whole states was shared out by the sizes in the next map's seals, which are blank.

**Fix.** It goes by the served map's.

**Test.** `Round.TheNextMapGetsNoRoomForWholeStatesIfTheServedOneHasNone`.

**Cost.** None.
