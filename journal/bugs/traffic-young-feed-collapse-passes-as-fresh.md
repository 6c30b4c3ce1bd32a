# A feed that grew in its first minutes and then collapsed passed as fresh

Status: fixed for rises of over two minutes, and impossible for shorter ones. Found by a tester (a model) while trying to break
a90b8a0, which lets no burst become usual in a feed's first minutes. That fix caused it, and no release had it.

**How it showed.** A few cars reported from the start. A gateway with 25 times as many began at 65 s and failed at 200 s. At
240 s answers were 10 s old in place of 41 s. An older feed did the same for a gateway of up to a quarter of an hour.

**Cause.** A rise counted only once it was the usual volume, and that must not follow a burst.

**Fix.** A sender that fails and a crowd that leaves give the same fixes, but one answer can serve both. `Surge` notes a steep
rise in prompt fixes that lasts for over two minutes. When that ends, the age grows for five minutes, which is as long as its
cars' jams stand, and half of what degrades an answer. Then the feed that is left counts again. The seal carries the rise.

**Impossible.** A rise of up to two minutes is what `PlacesTest.NorDoesOneInTheNextMinutesOfAFeedOrAMap` calls a burst, which
must not age a feed. It counts as one.

**Tests.** `BrokenFeed.AFeedThatGrewInItsFirstMinutesAndThenCollapsesIsOld` and
`PlacesTest.ASenderThatOutlastsABurstAndFailsIsMissedForFiveMinutesWhoeverOwnsIt`, and for the other side
`PlacesTest.BurstsThatKeepComingNeverAgeAHealthyFeed`.

**Cost.** After a tenfold crowd that stayed for over two minutes and left at once, answers are up to 310 s old. That degrades
them under a shorter `--degraded-after`, and can raise the alert for a lost feed. `Places` in a seal has a new list, `rises`.
