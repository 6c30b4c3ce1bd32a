# Ids that last for one or two batches hid a loss

Status: fixed, by [counting each fix at its own time](../feeds.md). The rest tells of the time before that. Found by a developer (a model), from a tester's lead that fixes in pairs, newest first, had hidden a loss of 82%.

**Seen.** 200 cars send a batch every five minutes, and take a new id every ten. A loss of 80% was not always marked. Nor was it with batches and ids of two minutes.

**Cause.** What is over a minute old in an id's first batch is history. That filled a quorum, but was left out of the usual drivers, which came to about 100 to 140.

**Fix.** History counts among a minute's drivers if it at most doubles them.

**Tests.** `IdsOfFewBatches.HideNoLoss`, with an expected failure for ids of two minutes in batches of five.

**Cost.** A backfill that is no larger than the feed can raise a young place's quorum from a quarter of the feed to half. That marked no whole feed for longer in 180 made-up cases.

**What stays.** If ids are shorter than a batch, most of the feed is history, as a large backfill is. [Taking that for usual at once](traffic-upload-ages-young-feed.md) degraded whole feeds for days.

**Wrong guess.** That the order of the fixes was the cause. It mattered only where 9 of 50 waiting cars were left, with uploads every 40 s. That is within [the margin of small fleets](../like-with-like.md#the-margin-that-chance-needs),
and is still hidden at times.
