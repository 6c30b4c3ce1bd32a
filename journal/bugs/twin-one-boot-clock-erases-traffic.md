# One boot clock that leaps erases all fresh traffic

Status: fixed. Found by a tester (a model).

**Seen.** The boot clock of one ingest node of three leapt an hour ahead. A queue went from 481 s to 150 s, and a vendor's speeds from 648 s to 154 s, in unmarked answers.

**Cause.** `Timekeeper::hear` kept the greatest time that any one node gave, so every stored date was an hour old.

**Fix.** Nodes [follow the median, and doubt their own time after a gap](../no-minority-moves-the-time.md#boot-clocks). That page has the cost. `BootClocks.OfAMinorityMayRunFastAndLeapByAnyAmount` and `OneTime.NoLeapOfOneBootClockErasesAJamOrMovesTheClustersTime` show it.
