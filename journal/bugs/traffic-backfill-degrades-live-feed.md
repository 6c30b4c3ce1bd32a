# Late or repeated fixes made a healthy feed stale

Status: open again since 0.9.0, for a backfill from before a cluster's first prompt fixes. Repeats do no harm. Found by a tester (a model) while testing 0.5.0.

**Seen.** With old fixes at eight times the live volume, a town's age grew until it was degraded.

**Cause.** A place was dated by the median lateness of all that it heard.

**The first fix, since replaced.** While a place's time is recent, and fixes under 30 s late still make a tenth of its usual volume, their mean
time dates it too. A feed that was always late never has a recent time, so a few prompt phones cannot make it fresh.

**Its tests, since removed.** `PlacesTest.OldFixesBesideALivingFeedDoNotAgeIt`, `PlacesTest.AFewPromptPhonesMakeNoLateFeedFresh`.

**Its cost.** During a backfill, ages are about half a round higher.

**Open.** 75 s into a new cluster's feed, another fleet sent fixes that were 15 minutes late. The town was then over 600 s old, and degraded.
[The quorum of drivers](../quorum-of-drivers.md#history-and-late-feeds) takes such history for a late feed, as it does [one upload](traffic-upload-ages-young-feed.md).
`Uploads.ABackfillFromBeforeALivingFeedDoesNotAgeItWhileItComes` is expected to fail.
