# A backlog downtown held up every other region of its owner

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** Batches for six far towns waited 40 s or more.

**Cause.** A burst left every region's reads unfinished, so quiet regions queued among those that were catching up,
behind jobs of over 10 s.

**Fix.** A region counts as catching up only with a backlog of its own. Reads are matched in slices of about a second,
with the logs merged by time.

**Tests.** `InStep.ASliceHasTheEarliestBatchesOfAllLogsAndCoversOnlyThose`,
`SliceSize.GrowsWhileFixesAreCheapAndFallsAtOnceWhenTheyAreNot`, `end_to_end.costly_burst_test`.

**Cost.** A new owner's replay takes up to two more turns.
