# A standstill vanished under a throttled feed

Status: fixed by undoing its cause. Found by a tester (a model), in a fix that was never released.

**Seen.** A sender slowed to a tenth of real time. After five minutes a trip fell from 450 s to free flow, unmarked.

**Cause.** [Silence counted by the clock](late-feed-overprices-queue.md), however little the feed's time had risen.

**Test.** `BrokenFeed.AThrottledFeedKeepsItsStandstill`.

**Cost.** That bug needed another fix.
