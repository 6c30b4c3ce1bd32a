# A new archive takes another cluster if its first URL is paused

Status: open. Found by a tester (a model), in fixes that were never released.

**Seen.** The first URL was paused for 7 s at the start, and the second was in another cluster. Only that one was archived, with no warning.

**Cause.** By reading: `cluster_to_follow` ignores `is_in_doubt` when the archive has no cluster yet.

**Tried.** Nothing yet.

**Test.** None.
