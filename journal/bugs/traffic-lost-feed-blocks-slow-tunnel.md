# A lost feed blocked an open tunnel with slow traffic

Status: partly fixed. What is left has no test, as such scenes are now [judged by real trips](../real-trips.md).
Found by a tester (a model) while trying to break [the fix for blocked tunnels](traffic-jam-between-sparse-fixes-unseen.md).
That fix caused it, and no release had it.

**How it showed.** Cars drove through at 20 km/h, and the place's feed stopped. The delay rose from about 230 s to 445 s or more.

**Cause.** Cars that fall silent together were told by a crossing's time at free flow. Slow ones are spread over longer.

**Fix.** That time is reckoned at 60% of free flow, or is [what the last car took](traffic-lost-feed-clears-tunnel-queue.md). No tunnel is taken to be blocked while its place's feed is missing.

**Test.** `Tunnels.AFeedThatFailsBlocksNoneInWhichCarsAreSlow`.

**Left.** A crossing of under 75 s is not measured. If a short tunnel's queue takes 50 to 70 s, and its feed is lost while other cars are heard, 2.1% of answers on 200 random
streets are overstated. Reckoning with at least 75 s left 1.2%, but changed a new owner's verdict, and is not kept.
`Tunnels.NorAShortOneThatTakesAMinuteToCross` is expected to fail.

**Cost.** A blocked tunnel can show later, by two thirds of a crossing's time.

**Verdict.** Tried and failed, as above. It is not proved impossible.
