# A late feed that ramps up in a new place passes as fresh

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** A new place had four prompt phones, and a feed that was 640 s late, with 3 drivers at first and 43 from second 100. Answers were unmarked for over eleven minutes. 0.11.0 marked them from second 170.

**Cause.** A [late crowd](../late-crowds.md) was traced back only through slots of which it had over half. So it seemed to have joined a living feed, and was left out as an upload.

**First fix, since replaced.** It was traced back through slots of which it had over a quarter. That moved a limit, and a feed that began smaller still waited for ten minutes.

**Fix.** [A crowd that keeps pace is a feed](../late-crowds.md#a-feed-keeps-pace) after two to three minutes, whatever came before it. They are counted from its first late driver, however small its share.

**Tests.** `LateCrowds.ThatGrowFromAFewAreMarkedOnceThePromptPhonesAreUnderAQuarter` and `ThatJoinAFeedAndKeepComingAreMarkedFromTheirThirdMinuteUntilTheyEnd`.

**What stays.** A late feed that joins a living one with no forerunner is unmarked for two to three minutes, where 0.11.0 marked it at once. [An undeclared backfill of two minutes](traffic-backfill-degrades-live-feed.md) sends the same fixes at the same times.
One whose batches are five minutes long or more still waits for ten.
