# A jump of the sender's clock put jams on free roads

Status: fixed. Found by a tester (a model) while trying to break the fix of
[jams in tunnels](traffic-jam-between-sparse-fixes-unseen.md), which caused it. No release had it.

**How it showed.** When the gateway that stamps the fixes was put right by 90 to 500 s, free roads got up to 208 s of
delay.

**Cause.** Every car's next fix was minutes later and 60 m further on, which read as a queue in a tunnel.

**Fix.** `HeardTimes` knows when anybody was heard in each square, by the fixes' own clocks. A gap is no evidence of
slowness if the feed was silent there for three quarters of it, unless that driver's fixes always come so seldom.

**Test.** `BrokenFeed.AJumpOfTheSendersClockMakesNoJam`.

**Cost.** It [hid queues in tunnels where probes are few](traffic-tunnel-queue-taken-for-feed-gap.md), and
[missed some jumps](traffic-clock-jump-still-makes-jams.md). Both are fixed.
