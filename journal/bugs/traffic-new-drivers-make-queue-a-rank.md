# A slow queue that new drivers joined unheard was taken for a rank

Status: fixed. Found in replays by a tester (a model) while trying slow queues across gaps in the feed. It has not been
tried on a cluster.

**How it showed.** A queue at 0.3 m/s cost 330 s. After a gap of 200 s in the feed, during which five drivers who had never
been heard joined it, it was free flow for over six minutes.

**Cause.** A line is a rank if over 15% of its cars were never seen to drive. And the cars that were known lost their spells: the
first fix of a car that creeps was mostly matched to the other direction, so it seemed to have left the road.

**Failed attempt.** Any car that was first heard moving up in a jam counted as traffic, as it does
[for a new owner](traffic-restart-loses-sparse-queue.md). The queue then kept 44% of its delay or more. But one false jam at
a rank then fed itself: on our simulator's Porto, false answers at ranks rose from 0.2% to 4.8%. It was undone.

**Fix.** Such a car counts as traffic only if it is first heard within 75 s of a gap in the feed, in a jam that was there during
the gap. A false jam cannot feed on that. The jam does not ease off in those 75 s. A slow car keeps its direction across a gap.

**Test.** `BrokenFeed.ASlowQueueOutlastsAGapInWhichNewDriversJoinIt`.

**Cost.** After a gap, a jam that has eased keeps its old delay for up to 75 s more, unless somebody gets
through. If all of a queue's known cars have left during the gap, it can still dip for a minute, until the new ones have moved up.

**Verdict.** The dip that is left is not proved impossible. Only [slower easing off](../late-jams.md#constants-and-rules) was tried, in SUMO, and it made more false jams.
