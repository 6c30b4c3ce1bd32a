# One wrong clock of two moved snapshot ids a year ahead for good

Status: fixed. Found by a tester (a model) while starting two ingest nodes of three after a power cut.

**Seen.** The leader's clock was a year ahead for ten seconds. Every later snapshot was archived under that day, and `--keep-days` removed none.

**Cause.** Ids were drawn from the calendar's best guess, though they can never go back.

**Fix.** Of two clocks over a minute apart, ids follow the earlier, unless that lies before the last id. Ids that are already ahead stay so.

At first that held with no exception, and for the versions of orders too. A tester (a model) showed that after
[a fork](store-old-disk-loses-override.md), a clock that was behind then put both below those of the lost side, so that a removed override came
back. Versions now go by the later of that time and the best guess. After a fork from a disk that is older than a clock is behind, ids can
[still fall below the lost side's](wrong-clock-behind-after-fork.md), and so can the versions that the slow node draws.

**Tests.** `OneWrongClock.MovesNoSnapshotIdAhead` and `Forks.AClockThatIsBehindLetsNoEarlierChangeWinAndNoIdGoBack`.

**Cost.** While one of two clocks is behind, by over a minute and by less than the age of the last id, ids follow that clock.
