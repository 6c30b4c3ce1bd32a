# A jam that is reported in late batches comes and goes

Status: fixed for batches of up to about four minutes. Found by a tester (a model). It is what [a fix](record-feed-over-nine-minutes-late-shows-no-jam.md) leaves of a bug in 0.11.0.

**Seen.** A queue's gateway sent a batch each minute, whose fixes were 530 to 590 s late, while other cars were prompt. For about 15 s of each minute the answer had no delay, and no mark. With a batch every two minutes, that was 50 s of each 120.

**Causes.** A jam that was over nine minutes old ended 45 s after its last batch, and any late one 120 s after it, whatever the feed's pace.
With batches of 240 s, the test then showed a third. A queue that was too young for a jam in its first batch was forgotten before the second, which put its standing cars on the road's other side.

**Fix.** A spell keeps the longest pause between its reports, and the next is awaited for 45 s longer than that. One that is in no jam lapses no sooner than five minutes after its receipt.

**Test.** `LateCrowds.ThatReportAQueueInBatchesShowItOrMarkItsPlace` draws batches of 30 to 240 s, amid takeovers and switches.

**Cost.** A byte for each spell. In a seal it lies in the upper bits of the flags, which earlier releases ignore. When such a feed ends, its jam and its mark last one pause longer.

**What stays.** The pace is known only from the second batch on, so the jam can go once before that.
