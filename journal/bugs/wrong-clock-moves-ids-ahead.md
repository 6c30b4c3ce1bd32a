# One wrong clock of two moved snapshot ids a year ahead for good

Status: fixed. Found by a tester (a model) while starting two ingest nodes of three after a power cut.

**Seen.** The leader's clock was a year ahead for ten seconds. Every later snapshot was archived under that day, and `--keep-days` removed none.

**Cause.** Ids were drawn from the calendar's best guess, though they can never go back.

**Fix.** Ids and the versions of orders are drawn from a time that a majority of the clocks has passed. Ids that are already ahead stay so.

**Test.** `OneWrongClock.MovesNoSnapshotIdAhead`.

**Cost.** While one of two clocks is behind, ids count up by one, and an archive files them under the day on which that began.
