# An archive on a full disk never applied `--keep-days`

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** Every start failed with "No space left on device", though expired days held the space. Killed programs left
drafts for ever.

**Cause.** Old days were removed only after all copies had succeeded, and a draft was removed only by its own
destructor.

**Fix.** Old days go first. A draft is locked while its program lives. Unlocked ones are removed by the next draft of
the same file, and by the archive.

**Tests.** `end_to_end.archive_pruning_test`, `Drafts.ThatAKilledProgramLeftAreRemovedByTheNext`.

**Cost.** Each draft lists its folder once.
