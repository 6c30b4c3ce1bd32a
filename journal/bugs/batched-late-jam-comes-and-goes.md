# A jam that is reported in late batches comes and goes

Status: open. Found by a tester (a model). It is what [a fix](record-feed-over-nine-minutes-late-shows-no-jam.md) leaves of a bug in 0.11.0.

**Seen.** A queue's gateway sent a batch each minute, whose fixes were 530 to 590 s late, while other cars were prompt. For about 15 s of each minute the answer had no delay, and no mark. With a batch every two minutes, that was 50 s of each 120.

**Cause.** By reading, a jam that is over nine minutes old ends `kKeepsComingS`, which is 45 s, after its last batch. A batched feed may be silent for 300 s.

**Fix.** None has been tried. A longer time would also prolong the mark after such a feed's end, so it should follow the feed's own pace.

**Test.** `LateCrowds.ThatReportAQueueInBatchesShowItOrMarkItsPlace` is expected to fail.
