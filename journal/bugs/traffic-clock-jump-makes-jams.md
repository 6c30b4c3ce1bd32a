# A jump of the sender's clock put jams on free roads

Status: fixed. Found by a tester (a model) while trying to break the fix of
[jams in tunnels](traffic-jam-between-sparse-fixes-unseen.md), which caused it. No release had it.

**How it showed.** When the gateway that stamps the fixes was put right by 90 to 500 s, free roads got up to 208 s of
delay.

**Cause.** Every car's next fix was minutes later and 60 m further on, which read as a queue in a tunnel.

**Fix.** `HeardTimes` knows when anybody was heard in each square, by the fixes' own clocks. A gap is no evidence of
slowness if the feed was silent there for three quarters of it, unless that driver's fixes always come so seldom.

**Test.** `BrokenFeed.AJumpOfTheSendersClockMakesNoJam`.

**Cost.** A queue in a tunnel does not show if hardly any other probe is heard in the 3 km square of either mouth.

**Not done.** Comparing each gap with the times at which the cluster got its ends was rejected on paper. A backlog that
is sent in one piece looks the same.
