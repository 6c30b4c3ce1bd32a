# A new cluster's feed can be mostly lost or late, and pass as fresh

Status: fixed, the first row for a bounded time, and the others by [the rules for history](../quorum-of-drivers.md#history-and-late-feeds). Found by a tester (a model) who ran 0.8.0's tests of ages on [the quorum of drivers](../quorum-of-drivers.md). 0.8.0 marked all three.

| Feed | Age given | Right age |
|---|---|---|
| 400 cars for 60 to about 70 s, and then 4 | A few seconds, for good | The time since the loss |
| 400 cars that are 700 s late from the start, beside 20 prompt ones | 0 s after 11 minutes; right after 790 s | 700 s |
| A first batch of 60 s that is 200 s late, and then three prompt cars | 3 s, between the first two batches | Over 200 s |

**Cause of the first.** It is, to within a tick of 10 s, a burst of one minute. That must not become usual, as its place would
be degraded for four days. 0.8.0 could afford to guess, since it forgot a fall after five minutes. A loss after 75 s was missed too, while ticks were 20 s apart.

Outages and restarts [no longer break that minute](../quorum-of-drivers.md#the-usual-drivers).

**Failed attempt.** The crowd with which a place began, if it lasted three ticks, set the quorum for 22 minutes. The first row was then degraded for that
long. But so was a whole feed whose first seconds had a burst, which five fault tests forbid: `FirstMinute.ABurstOfAMinuteNeverAgesTheFeed` and
`TwoShortBurstsNeverAgeTheFeedWhoeverOwnsIt` at 0 and 10 s, and `Bursts.TwoCrowdsThatUploadTheirLastMinuteAreNoSenderWhoeverOwnsThem`. The first of those
has the same kind of fixes as this bug, so any fix must replace it. The change was left out.

**Fix.** The same, but only of the drivers who had been received by the place's first quorum. A census counts later ones under another name while the place is young,
so a burst that joins a feed, or uploads its last minute, still does no harm. Only a burst at second 0 is left, and [its two tests were replaced](../replaced-tests.md#a-burst-with-which-a-feed-begins).

Its first form broke two fault tests:

| Test | Cause | Change |
|---|---|---|
| `MapSwitch.AStandstillOutlastsARestartOfItsOwnersAndASwitch` | Sixty cars drove for 30 s and then stood. As the opening crowd, they made their place starved, and a starved place takes standing cars for a frozen gateway | That crowd ages a place, but does not give it the drivers that it needs to starve |
| `Handover.NorInTunnelsOrKerbLanesOrAfterAMinuteWithNone`, seed 246 | Twelve cars came to a quiet street after five minutes. Once they were no longer new, they passed for its opening crowd, and starved it | The same. An opening must also lie within two ticks after the first quorum, or before it |

**Tests.** `AlwaysLateFeed.*`, `FirstLateBatch.*`, `YoungFeed.*`, `EarlyLoss.*` and `FeedThatBeginsWithACrowd.*`.

**Cost.** A feed that begins with a burst ages until its 23rd minute. The healthy cabs' false marks [did not rise](../like-with-like.md#measurements).

**What stays.** After those minutes the smaller feed is accepted. A loss in the first 40 s can be missed, as is one from the start. `--usual-drivers` shows both.

**Why.** Take 400 drivers of whom 396 are lost after 15 s, and a fleet of four beside a crowd that passes in its first 15 s. The probes are the same, and a new cluster knows nothing else. So any rule
errs in one of them, and with a loss at second 0 none can mark. The answers are those of the small fleet in both: they rest on three or more live drivers, and on no jam over ten minutes old.

**Tried.** An opening crowd of one tick set the quorum. That degrades every feed that begins with a burst of seconds, and `FeedThatBeginsWithACrowd.ThatIsHeardTwiceInAMinuteAgesForABoundedTime` failed. No other test of those towns did. It was left out.
