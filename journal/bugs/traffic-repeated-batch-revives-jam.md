# Sending a batch again brought back a jam that had ended

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** After a restart of the owner, 55 s of repeated fixes raised an answer from 166 to 430 s for minutes.

**Cause.** Only a track knew a repeat. A repeat from a clock that ran ahead was also taken for a clock that had been put
right.

**Fix.** The seal lists for 10 minutes the spells that have ended, and holds within a known spell are dropped. A clock
counts as put right only if it no longer runs ahead.

**Test.** `BrokenFeed.ABatchThatIsSentAgainRevivesNoJam`.

**Left.** A new owner counts a repeated passage of ordinary traffic once more, at its own age. That moves a mean a
little, and makes no jam. To know every repeat, each seal would need the latest time of every driver.
`BrokenFeed.OrdinaryTrafficThatIsSentAgainToANewOwnerChangesNothing` is expected to fail. By reading, a repeat also
counts if it comes later than its clock is ahead, while newer fixes of that phone are still ahead.

**Cost.** About 10 bytes in each seal for each such spell.
