# A driver's position stays in the store's files for six minutes, in the seals

Status: fixed in part. Checkpoints are [encrypted, and drop a car after two hours of silence](../random-keys.md). Forgetting it within a minute is impossible without wrong answers. Found by a tester (a model) while testing 0.5.0.

**Seen.** 32 bits of a held-up driver's hash and its place were in a blob 350 s after its last fix.

**Cause.** A spell is kept for 300 s after its car was last heard, and an old blob for 60 s more. Since
[standstills outlast a gap](traffic-standstill-lost-after-outage.md), a car in a jam is kept for 30 minutes, and for as
long as the feed is down.

**Failed attempts.** Each gave a car that had been silent for 25 s a random alias in the seal. A new owner handed such a
spell to the car that it next heard at that place.

| Aliases for | In replays with one change of owner |
|---|---|
| Every silent car | A jam that ended during a gap of 90 s kept 1,427 s of delay for 210 s, though all its cars were heard driving on. It otherwise starts to go within 30 s |
| Only those in no jam, as in the case | One device counted as two drivers, and made a jam of 171 to 382 s alone. `BrokenFeed.ABatchThatIsSentAgainRevivesNoJam` failed |

Both were undone, as a wrong answer is worse.

**Why no design can keep both.** `Privacy.TheRightVerdictDependsOnWhereSilentDriversStood` has two pasts. In each, four drivers
stand in one jam and four in another, and all fall silent for 90 s. The pasts differ only in which four stood where. After a power
cut the same fixes come: the first four drive elsewhere. In one past the western jam must end and the eastern stand, and in the
other the reverse. Only the files outlast a power cut, so they must differ between the pasts. Whoever can run an owner on them can
then learn where a driver stood, by making up such fixes and seeing which jam ends.

So the choice is between the promise and the verdicts. Aliases, hashes of place and driver, and encryption all either lose that
difference or keep it. Keeping the spells only in memory would lose it at a power cut. Encryption hides it from somebody who has
the files but not the secret. It [was built](../encrypted-checkpoints.md), and not kept, as losing the secret then lost jams.

**What changed.** A car that is in no jam is forgotten after 30 minutes even while the feed is down. It had been kept all
night. No release had that. What a seal has since gained for [new owners](traffic-new-owner-changes-verdicts.md) ties no other
driver to a place (`Privacy.ASealDoesNotTellWhereADriverWasWhoWasNotHeldUp`), but for cars that have been silent in a tunnel for over 75 s. Those have
no names, though their times could be matched with the drivers'.

**Tests.** `Privacy.AnEstimateNamesNoDriverWhoHasBeenSilentForAMinute` has the expected failure.
`BrokenFeed.ANewOwnerKnowsTheCarsThatHadFallenSilent` has what a fix must keep, and
`BrokenFeed.AndAfterHalfAnHourIfTheWholeFeedHasStopped` the limit.
