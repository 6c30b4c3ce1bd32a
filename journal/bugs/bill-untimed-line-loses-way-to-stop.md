# With no times, a route's own line loses its way to a stop

Status: fixed. Found by a tester (a model). [The fix for runs of strays](fare-two-stray-fixes-are-billed.md) made it worse.

**Seen.** Simplified lines of 400 routes of San Francisco, each by way of a stop, were matched with no times. 40 lost over 1 km, most with a confidence over 0.9.

**Cause.** A few points between two long steps were taken for strays.

**Fix.** They stay if either step is a straight road, as an end does.

**Still open.** Seven lose over 1 km, as many as before that fix. The likely cause is `is_untimed_spike`, which takes out a lone point with no look at the road. No change to it was tried.

**Tests.** `Fare.KeepsTheWayToAStopInARoutesOwnLine`. `KeepsTheWayToAStopThatIsOnePointOfARoutesOwnLine` is an expected failure.

**Cost.** Untimed strays at the end of a straight road are billed, with a gap. Two that are 2 km off grow 6 of 97 trips of Porto, up from 1.

**Settled.** `is_untimed_spike` is gone. [The search](../explaining-traces.md) charges nothing for a long step that roads run along, and the expected failure passes.
