# One small backfill can nearly double a young place's quorum

Status: fixed for a declared backfill, and else bounded to 65 minutes, by [counting each fix at its own time](../feeds.md). The rest tells of the time before that. Found by a tester (a model).

**Seen.** A feed has 40 cars. After five minutes, 36 others upload their last quarter of an hour, and then the feed falls to 16. The place grows old and is degraded, still so an hour later. With no upload it stays fresh.

**Cause.** [History counts among the usual drivers](ages-ids-of-few-batches-hide-loss.md) if it at most doubles them, so 76 are usual. Minutes with under a quarter of that are not learned, so by the code the mark lasts for up to four days, unless drivers return. `--usual-drivers` takes the place of what was learned.

**Test.** `Uploads.OneThatIsSmallerThanAYoungFeedDoesNotRaiseItsQuorum` is expected to fail.

**Tried.** Without that rule the place stays fresh. The rule is kept, as a loss of 80% went unmarked without it, which is worse than a false mark.
A fix must tell one upload from history that comes with every batch. `Arrivals` records that only for history that outnumbers the feed.
