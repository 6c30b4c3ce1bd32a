# A slow queue that new drivers join unheard is taken for a rank

Status: open. Found in replays by a tester (a model) while trying slow queues across gaps in the feed. It has not been
tried on a cluster.

**How it shows.** A queue at 0.3 m/s costs 330 s. After a gap of 200 s in the feed, during which five drivers who had never
been heard joined it, it is free flow for over six minutes.

**Cause.** A line is a rank if over 15% of its cars were never seen to drive.

**Failed attempt.** Any car that was first heard moving up in a jam counted as traffic, as it does
[for a new owner](traffic-restart-loses-sparse-queue.md). The queue then kept 44% of its delay or more. But one false jam at
a rank then fed itself: on our simulator's Porto, false answers at ranks rose from 0.2% to 4.8%. It was undone.

**Test.** `BrokenFeed.ASlowQueueOutlastsAGapInWhichNewDriversJoinIt` is expected to fail.
