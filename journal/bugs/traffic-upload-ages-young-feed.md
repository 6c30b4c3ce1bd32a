# One large upload of history can degrade a young, healthy feed

Status: fixed for a declared backfill, and else bounded to 65 minutes, by [counting each fix at its own time](../feeds.md). The rest tells of the time before that. Found by a tester (a model). Its test had passed only because the fixture lost the upload.

**Seen.** Five cars had sent for 20 minutes, when 500 s of a hundred other cars' history came in one batch, ending 200 s before. The place's age then grew
for as long as it was watched, to 1,700 s. 0.8.0 forgot such an upload in 135 s.

**Cause.** The [usual drivers](../quorum-of-drivers.md#the-usual-drivers) are learned minute by minute, by the fixes' own times. The upload's minutes are as many as those
before them, so they become the median. Later minutes have under a quarter of that, and do not count.

**Fix.** [History is not usual before it has lasted an hour](../quorum-of-drivers.md#history-and-late-feeds).

**Tests.** `Uploads.OneThatCoversMostOfAYoungFeedsLifeDoesNotAgeIt` and `OneLargeUploadDoesNotAgeAFeedThatIsOlderThanIt`.

**Open.** History from before a cluster's first prompt fixes looks like a late feed, if it begins to come within a minute of them. It degrades its place while it comes, and for up to 22 minutes more.
`OneFromBeforeALivingFeedAgesItOnlyForItsFirstMinutes` is expected to fail on that.
