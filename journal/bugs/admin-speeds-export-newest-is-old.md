# `speeds export` wrote an old snapshot as the newest

Status: fixed. Found by a tester (a model).

**Seen.** Through an ingest node that was cut off, a road that had been closed for 30 s had 45 km/h, with no warning.

**Cause.** The [check for a majority](use-export-newest-is-old.md) was in `snapshot export` alone.

**Fix.** Both use `Reader::newest_id`. By reading, `override list` and `snapshot archive` have checks of their own, and `verify` names its snapshots.

**Test.** `speeds_export_test`: `WithoutAMajority`.

**Cost.** The command fails without a majority.
