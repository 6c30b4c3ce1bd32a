# A burst in a feed's first minute becomes its usual volume

Status: partly fixed. Found by a tester (a model) while checking the promises under load.

**Seen.** A burst came 20 to 33 s after a new cluster's feed began. The town's age then grew to the end of the run, though its feed went on as before.
By the code it would have lasted an hour.

**Cause.** With no past, the whole first minute was usual, however uneven it was.

**Fix.** `SteadyVolume` is the greatest volume that a place has had twice, in steps of 15 s that are not next to each other. If a place is starved in its first five
minutes, but still has a tenth of that, its usual volume is learned again. So the age grows for one or two minutes after a burst of up to 15 s, and is then right.

On 100 random streets with a burst of 6 to 40 s in the first minute, wrong ages from the 200th second on fell from 75% to 31%. On 100 whose feed collapsed
after 50 to 310 s, some with uploads only every minute, none was wrong before or after.

That did not mend the check's seed 3206. It allows ages of 30 s, and its second burst passed for a sender's second upload. So where 400 cars have been
heard for 10 s, `FirstBurst` holds back a fivefold rise in the first minute. The rise counts if it goes on for over 10 s, or comes again in that minute.
In one run of that seed the greatest age then fell from 135 s to 19 s. That did not repeat: in a tester's run on 07f75cf, at least three squares were 146 s old and
rising at the end. Its bursts came at the feed's seconds 25 and 71. The cause was not traced. By the code, a square with under 100 fixes a second is not covered, nor a burst
that takes over 10 s to match.

**Open.** A burst of over 30 s still becomes usual, and one of over 15 s can. It gives the fixes of a sender that joins and then fails, which must be
marked. In a quieter place a shorter one also stays if the region changes owner in those two minutes, as a seal has only the usual volume. Answers are then degraded
needlessly, for up to an hour.

**Tests.** `FirstMinute.AShortBurstDoesNotBecomeUsual`, and `ButASenderThatUploadsSeldomIsMissed` for the opposite case. `NorDoesALongOne` is expected to fail, as is
`PlacesTest.TwoShortBurstsInTheFirstMinutesOfASmallFeedDoNotBecomeUsual`.
`BusyFirstMinute.*` has both sides for a busy place.

**Cost.** A sender that fails within 45 s of its first upload, in a place's first minute, can be taken for a burst. No format changed.
Beside 400 prompt cars, a far larger sender that joins in the first minute and uploads seldom can be treated as if it had joined in the second. If it fails
within about five minutes, answers then stay as fresh as those cars. With the limit at 40 cars, that took the mark from 45 of 210 such cases, so it is 400.

A tester (a model) saw the first cost on real nodes: 60 cars stopped after 28 to 42 s, two went on, and two minutes later the age was under 7 s, where 0.7.0 gave over 100.
`PlacesTest.AFeedThatStopsAfterHalfAMinuteIsNoBurst` is expected to fail.
