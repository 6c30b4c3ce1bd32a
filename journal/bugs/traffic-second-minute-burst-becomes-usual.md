# A burst in the second minute of a feed or a map became the usual volume

Status: fixed. Found by a tester (a model) while checking the promises under load.

**How it showed.** After 300,000 probes 75 s into a steady feed of 40 cars, the town's age grew without end, and it was
degraded. The same happened 75 s after a map switch.

**Cause.** The median of two minutes is their geometric mean. The steady feed was under a tenth of that, and starved
minutes are not learned from.

**Fix.** However short the past, the usual volume is at most three times its first minute's until a rise has lasted five
minutes.

**Test.** `PlacesTest.NorDoesOneInTheNextMinutesOfAFeedOrAMap`.

**Failed attempt.** Allowing no rise at all for five minutes failed `BrokenFeed.AFeedThatHasMostlyFailedEndsNoJam`, as
every feed grows a little at first.

**Cost.** If a new feed grows steeply and then falls back to a third of its first minute or more, all within five minutes,
that is no collapse.
