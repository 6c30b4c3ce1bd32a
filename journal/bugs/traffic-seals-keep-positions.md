# A driver's position stays in the store's files for six minutes, in the seals

Status: open. Found by a tester (a model) while testing 0.5.0.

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

Both were undone, as a wrong answer is worse. To know that the car of a spell has turned up elsewhere, a new owner must
be able to tell from a driver's hash which place was its own. Whatever allows that is the driver's position. Encrypting
the spells would hide them from somebody who has only the files, but would not remove them, and was not tried.

**What changed.** A car that is in no jam is forgotten after 30 minutes even while the feed is down. It had been kept all
night. No release had that.

**Tests.** `Privacy.AnEstimateNamesNoDriverWhoHasBeenSilentForAMinute` has the expected failure.
`BrokenFeed.ANewOwnerKnowsTheCarsThatHadFallenSilent` has what a fix must keep, and
`BrokenFeed.AndAfterHalfAnHourIfTheWholeFeedHasStopped` the limit.
