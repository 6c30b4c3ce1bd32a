# One wrong clock of two moved snapshot ids a year ahead for good

Status: fixed. Found by a tester (a model) while starting two ingest nodes of three after a power cut.

**Seen.** The leader's clock was a year ahead for ten seconds. Every later snapshot was archived under that day, and `--keep-days` removed none.

**Cause.** Ids were drawn from the calendar's best guess, though they can never go back.

**Fix.** Ids are drawn from a time that a majority of the clocks has passed, unless that lies before the last id. Ids that are already ahead stay so.

At first that held with no exception, and for the versions of orders too. A tester (a model) showed that after
[a fork](store-old-disk-loses-override.md), a clock that was behind then put both below those of the lost side, so that a removed override came
back. Versions go by the best guess again.

**Tests.** `OneWrongClock.MovesNoSnapshotIdAhead` and `Forks.AClockThatIsBehindLetsNoEarlierChangeWinAndNoIdGoBack`.

**Cost.** While one of two clocks is behind, by less than the age of the last id, ids follow that clock.
