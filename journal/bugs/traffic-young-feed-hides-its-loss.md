# A new cluster's feed can be mostly lost or late, and pass as fresh

Status: open for the first row, and [fixed](../quorum-of-drivers.md#history-and-late-feeds) for the others. Found by a tester (a model) who ran 0.8.0's tests of ages on [the quorum of drivers](../quorum-of-drivers.md). 0.8.0 marked all three.

| Feed | Age given | Right age |
|---|---|---|
| 400 cars for 60 to about 70 s, and then 4 | A few seconds, for good | The time since the loss |
| 400 cars that are 700 s late from the start, beside 20 prompt ones | 0 s after 11 minutes; right after 790 s | 700 s |
| A first batch of 60 s that is 200 s late, and then three prompt cars | 3 s, between the first two batches | Over 200 s |

**Why the first stays.** It is, to within a tick of 10 s, a burst of one minute. That must not become usual, as its place would
be degraded for four days. 0.8.0 could afford to guess, since it forgot a fall after five minutes. A loss after 75 s was missed too, while ticks were 20 s apart.

Outages and restarts [no longer break that minute](../quorum-of-drivers.md#the-usual-drivers).

**Tried.** The crowd with which a place began, if it lasted three ticks, set the quorum for 22 minutes. The first row was then degraded for that
long. But so was a whole feed whose first seconds had a burst, which five fault tests forbid: `FirstMinute.ABurstOfAMinuteNeverAgesTheFeed` and
`TwoShortBurstsNeverAgeTheFeedWhoeverOwnsIt` at 0 and 10 s, and `Bursts.TwoCrowdsThatUploadTheirLastMinuteAreNoSenderWhoeverOwnsThem`. The first of those
has the same kind of fixes as this bug, so any fix must replace it. The change was left out.

**Way round.** `--usual-drivers`.

**Tests.** `AlwaysLateFeed.*` and `FirstLateBatch.*` pass.
`YoungFeed.ThatFallsToAHundredthAfter75SecondsIsOld` passes, and `ThatFallsWithinItsFirstMinuteIsOld` is expected to fail.
