# Late or repeated fixes made a healthy feed stale

Status: fixed in 0.11.1 [by when the fixes came](../late-crowds.md), which `LateCrowds.*` tests. An undeclared backfill at a feed's pace is still marked from its third minute, as it [looks like a late feed that has joined](ramping-late-feed-passes-as-fresh.md). In 0.11.0 only a declared backfill did no harm. The fixes below are those of earlier releases. Repeats do no harm. Found by a tester (a model) while testing 0.5.0.

**Seen.** With old fixes at eight times the live volume, a town's age grew until it was degraded.

**Cause.** A place was dated by the median lateness of all that it heard.

**The first fix, since replaced.** While a place's time is recent, and fixes under 30 s late still make a tenth of its usual volume, their mean
time dates it too. A feed that was always late never has a recent time, so a few prompt phones cannot make it fresh.

**Its tests, since removed.** `PlacesTest.OldFixesBesideALivingFeedDoNotAgeIt`, `PlacesTest.AFewPromptPhonesMakeNoLateFeedFresh`.

**Its cost.** During a backfill, ages are about half a round higher.

**Seen again in 0.9.0.** 75 s into a new cluster's feed, another fleet sent fixes that were 15 minutes late. The town was then over 600 s old, and degraded.
By the fixes' own times, the place had begun with that history.

**Fix.** `Arrivals` records when a place had its first quorum, and when history began to come. History that comes over a minute later is a backfill.

**Tests.** `Uploads.ABackfillFromBeforeALivingFeedDoesNotAgeItWhileItComes` and `ShortOnesThatComeNowAndThenAreNoLateFeed`.

**Cost.** A new list in the places' memory, which 0.9.0 ignores: 0.6 kB for San Francisco. A late sender that joins a young feed shows after ten minutes, not at once.

**What stays.** A backfill that keeps coming for over eight minutes is [taken for a late sender](traffic-late-sender-passes-as-fresh.md). So is [one in a feed's first minute](traffic-upload-ages-young-feed.md).
