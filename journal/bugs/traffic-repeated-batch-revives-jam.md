# Sending a batch again brought back a jam that had ended

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** After a restart of the owner, 55 s of repeated fixes raised an answer from 166 to 430 s for minutes.

**Cause.** Only a track knew a repeat. A repeat from a clock that ran ahead was also taken for a clock that had been put
right.

**Fix.** The seal lists for 10 minutes the spells that have ended, and holds within a known spell are dropped. A clock
counts as put right only if it no longer runs ahead.

A repeat of ordinary traffic still counted twice for a new owner, and for any owner once the driver's track was dropped. So the
times of a driver's fixes now outlast its track by 8 minutes, and are [in the seal](traffic-new-owner-changes-verdicts.md). A
repeat does not count towards a place's volume either.

**Tests.** `BrokenFeed.ABatchThatIsSentAgainRevivesNoJam` and `OrdinaryTrafficThatIsSentAgainToANewOwnerChangesNothing`.
`Handover.BatchesThatAreSentAgainChangeNothing` demands the very same speeds on random streets. It failed on 86 of 120 before,
and on none of 1,800 after.

A driver who has been silent for over 10 minutes is forgotten, and its repeats counted again in the wait at a light: 5 s became 8 s.
A passage of over 10 minutes ago now counts for no live speed, as it already did for no week. The test is `BrokenFeed.ABatchThatIsSentAgainAfterTenSilentMinutesChangesNoWait`.

**Limits.** By reading, a repeat counts if it comes later than its clock is ahead, while
newer fixes of that phone are still ahead.

**Cost.** About 10 bytes in each seal for each such spell, and 6 for each driver. Fixes that come over 10 minutes late teach no waits.
