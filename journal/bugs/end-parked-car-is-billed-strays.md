# A car that only stood was billed for two stray fixes

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** It stands for seven minutes, and two fixes in a row are 2 km off. `Match` billed over 1 km.

**Cause.** `longer_step_m` [skips steps under 25 m](bill-wait-and-coarse-clock-drop-true-fixes.md), so the two leaps set the pace themselves.

**Fix.** For each step of over 700 m that is too fast for a car, the pace leaves out its two longest. If one fix in four has such a step, the clock is wrong, and all count.

| Of 989 stands in Porto, billed over 1 km | Before | After |
|---|---|---|
| Two strays | 453 | 0 |
| Three | 477 | 0 |
| Three, with no times | 855 | 7 |

No length changed in 989 real trips of Porto and 8,000 of San Francisco. Five did in 11,900 copies with bad clocks, few fixes or stale places. Four had strays, and the fifth now has its full trace's length.

**Tried first.** Holding a trace's ends to that pace too cut 12 km off a real trip whose clock skips. Leaving out only the steps that are too fast missed the way out from a place that the phone repeats.

**Test.** `Fare.LeavesOutTheStraysOfACarThatOnlyStands`. `KeepsAStartBeforeAClockSkipsInASparseTrace` guards the ends.
