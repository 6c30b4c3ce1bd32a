# A short upload hides the loss of a young feed

Status: open. Found by a tester (a model) before 0.11.0.

**Seen.** Five cars upload their last 280 s, undeclared, as a feed of 100 cars begins. After 150 s the feed loses 88%, and the place stays fresh.

**Cause.** The upload's minutes outvote the feed's in the median. Only fixes that are [over five minutes late](../late-crowds.md) show that something is an upload.

**Tried.** With a limit of 270 to 300 s, ordinary delays passed for uploads, and changed ages on 2 of 120 seeds of `Ages.AreTheSameForAnyBatchesOwnersBordersAndMaps`. [Shorter limits](../feeds.md#what-a-tester-found) failed more often.
The same fixes come from a small feed whose first batches were held up, and then a burst. `backfill` and `--usual-drivers` tell the two apart.

**Test.** `ShortUpload.HidesNoLossOfAFeedThatIsYoungerThanItIsLong` is an expected failure.
