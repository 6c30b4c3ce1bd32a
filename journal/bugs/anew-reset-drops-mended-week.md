# A reset emptied a week that had been mended

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** A query node was cut off while a damaged week was mended. `history reset-damaged` with that node first in `--url` then emptied the sound week.

**Cause.** The command chose the weeks by that node's old snapshot. The owner only compared the count of losses, which a mend does not change.

**Fix.** The owner empties a week only if it is damaged then. The command accepts a mended one, and does not count it.

**Test.** `WeekReset.ThatRestsOnAnOldSnapshotLeavesMendedWeeksAlone`.

**Cost.** Taxis and motorbikes still obey such an order, and are counted. They only [drop the loan](anew-reset-drops-motorbikes-sound-week.md), and take it again.
