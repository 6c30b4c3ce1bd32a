# A flood of removals held snapshots up

Status: fixed.

**Seen.** Found by a tester (a model) while trying to break [the fix for bursts](store-override-burst-stops-snapshots.md).
900 callers removed 57,000 different names in 150 s, on three busy cores. Snapshots stood for up to 47 s, and an override
that was set afterwards took 40 s.

**Cause.** The limit counted only active overrides. Every manifest also lists the names that have lately ended, and each
change searches that list.

**Fix.** With 6,000 names in the table, a new one is refused with `resource_exhausted`. Removing an unknown name is
refused from 4,000, so that overrides can still be set. A name that is in the table can always be changed.

**Test.** `ManyOverrides.RemovalsOfEverNewNamesDoNotSwellTheSnapshots`.

**Cost.** A steady feed can use about 20 new names a second.
