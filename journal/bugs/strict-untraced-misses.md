# Two misses of seed 93000 were not traced

Status: open. Found by a tester (a model) in the check of the promises. The record is gone, and neither came again in [the repeats](../fixes-of-0.10.md#check-all-with-strict-timing).

**Seen.** Answers were degraded as 544 s old, 24 s after an outage of 135 s in a map switch (L6). The limit was 40 s, so the default would not have marked them. Also, one call through an ingest or traffic node failed with no fault (C1).

**Guesses.** A repeat broke L6 at the same place, as [the feed was shut out](strict-outage-counts-as-backlog.md), but with an age of 153 s. The run's burst was about 535 s before, and may have raised a place's usual drivers.
Or a jam had just passed nine minutes, after which it [can date its place](../quorum-of-drivers.md#old-jams). Nothing more is known of the call.

**Test.** None.
