# The lost index of a week's probes is never mended

Status: open. Found by a tester (a model), in fixes that were never released.

**Seen.** If only that index is lost, motorbikes' departures stay wrong and degraded after all imports. For cars with a vendor's week, a later change of time zone moves the rush by nine hours, unmarked.

**Cause.** By reading: `WeekImporter::mend` finds no group for a source that no index knows.

**Tried.** Nothing yet.

**Test.** None.
