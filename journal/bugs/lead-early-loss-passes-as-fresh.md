# A feed that is lost in a new cluster's first minute passes as fresh

Status: fixed, for a bounded time. Found by a tester (a model) while testing 0.9.0.

**Seen.** A new cluster heard 200 cars in a town for 55 s, and then 4. Eleven minutes later, answers were unmarked.

**Cause.** A first minute is taken for a burst. This is the first row of [an older bug](traffic-young-feed-hides-its-loss.md), which has the fix and its cost.

**Test.** `YoungFeed.ThatFallsWithinItsFirstMinuteIsOld`.
