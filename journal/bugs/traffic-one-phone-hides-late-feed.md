# One prompt phone made a feed that was always late look fresh

Status: partly fixed. Found by a tester (a model) while trying to break the fixes for wrong clocks.

**Seen.** In a new cluster, 60 cars' fixes came 200 s late, in a batch every 10 s, and one more car's came at once. Ages were 2 to 16 s, and no answer
was degraded. Without that phone they were 205 to 215 s. With a batch every 4 s it did no harm.

**Cause.** A place's usual volume counted only fixes that were under 120 s late, so here it was the one phone's. A round between two batches held
only that phone, and dated the place.

**Fix.** Late fixes count towards the usual volume where no prompt feed goes on. Three limits keep backlogs and extras out:

- A round counts for at most a minute's worth of them, by the times at which they were taken.
- They can keep the volume up, but raise it only to 600 a minute. So 60 prompt fixes a minute are always enough, which is four cars at a fix every 4 s.
- If they end within a place's first five minutes while its prompt fixes go on, the volume is learned again.

In the first seconds the volume is still small. So where late fixes gave a place its first time, a time that prompt phones gave is taken back
once those are under a tenth of the volume.

These are wrong ages on 100 random streets of each kind, with seeds on which nothing was tuned. Half had a change of owner. Late fixes came
singly or in batches up to 60 s apart.

| World | Before | After |
|---|---|---|
| A late feed, and one or two prompt phones | 54% | 1.2% |
| The same, and the phones were first by under a minute | 72% | 38% |
| A late feed stops, and one phone goes on | 100% | 22% |
| A prompt feed turns late, but for a 15th or 30th of it | 72% | 11% |
| A late feed alone, or one that catches up; a backlog after an outage; late extras beside a feed that is over a minute old | 0 to 0.2% | the same |
| Old fixes are loaded before a feed begins | 0% | 0.2% |
| Late extras from the first minute of 10 or 20 cars, or across a gap in a feed | 4.2% and 9.3% | the same |
| Up to two minutes of late extras in the first minute of 1 to 6 cars | 0.4% | 3.9% |
| The same, but they go on | 12% | 47% |

The last row has the fixes of the second, with the opposite answer counted as right. In the second, the age grows from when the phones last were the
place's feed, and is counted as wrong until it has reached the late feed's. In the third, a fall that leaves a fortieth becomes usual, as for any feed.

**Tests.** `BrokenFeed.OnePromptPhoneMakesNoFeedFreshThatWasAlwaysLate` and `PlacesTest.NorDoesOneBetweenTheBatchesOfAFeedThatWasAlwaysLateWhoeverOwnsIt`.
For the opposite case, `ButThatFeedIsFreshAsSoonAsItHasCaughtUp`, `LateExtrasInAFeedsFirstMinuteDoNotAgeIt` and `NorDoesALoneCarWaitLongAfterThem`.

**Cost.** The last two rows: under 60 prompt fixes a minute are no feed beside ten times as many late ones that began in the same minute. A feed that was always
late now raises the alarm for late feeds, and ages the routes that cross it. No format changed.
`BrokenFeed.ButLateExtrasDoNotAgeTheFewPromptCarsThatBeganWithThem` is expected to fail.

**Failed attempt.** Without the third limit, and with 1,200 for 600, late extras in the first minute of 1 to 6 cars made 36% of ages wrong.

**The fix aged healthy sparse feeds.** A tester (a model) found that while trying to break it. Beside 6 to 20 cars with a fix every 30 or 60 s, late extras counted
in each round that had no prompt fix. After they had ended, the place looked collapsed for hours. Such a feed has less volume than one phone at 4 s, so a
place now counts cars too. While it has heard four prompt ones in 80 s, in any of the squares that it hears:

- Late fixes do not count if its time is recent.
- A volume that only late fixes made is learned again after a whole minute without them.

`BrokenFeed.LateExtrasDoNotAgeASparseFeedThatCameFirst` and `OneThatBeganWithThemIsFreshSoonAfterTheyEnd` test that, and `ButOnePhoneIsNoFeedAfterALateOneHasStopped`
the opposite. On 60 new streets of each kind, the table's first four rows moved by under a point, and the third not at all. The cost is that four prompt phones
make a place fresh within two minutes after its late feed has stopped.

**Still open.** A seal does not say that a volume came from late fixes. So if the extras began in the feed's first minute, and the owner changes before the volume
is learned again, their end still counts as a fall or a collapse. That half of `OneThatBeganWithThemIsFreshSoonAfterTheyEnd` is expected to fail.

**Still open: batches of 90 s or more.** A tester (a model) found that two to six prompt cars still hide such a feed after about five minutes, on 9 of 9 streets. With batches of 30 s
they do not. The cause was not traced, and no fix was tried. `PlacesTest.NorDoTwoIfItsBatchesAreMinutesApart` is expected to fail.
