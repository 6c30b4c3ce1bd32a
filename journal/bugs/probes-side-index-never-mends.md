# The lost index of a week's probes is never mended

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** If only that index is lost, motorbikes' departures stay wrong and degraded after all imports. For cars with a vendor's week, a later change of time zone moves the rush by nine hours, unmarked.

**Cause.** By reading: `WeekImporter::mend` finds no group for a source that no index knows.

**Fix.** [An import begins a damaged week anew](../damaged-week.md), which has the cost too. The loss of a side's blob marks the whole week.

**Test.** `MixedWeek.ItsLastFileMakesItWhatItWasAfterEachLossInTurn`, and `LostWeek.*` for motorbikes and time zones.
