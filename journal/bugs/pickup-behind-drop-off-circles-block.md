# A pickup just behind a drop-off takes a drive round the block

Status: fixed. Found by a tester (a model) on 0.11.0.

**Seen.** A pickup 1 m behind the drop-off in `via`, as at one hotel's door, costs 88 s to 127 s.

**Cause.** The car leaves a stop from the stop's own position. [The allowance for a fix's error](field-finishing-driver-circles-block.md) covers only the driver's first leg, and two pins have no error that the call states.

**Fix.** From version 7 of placing on, a point up to 12 m behind a stop on the same segment is reached with it (`reached_behind`). That leg starts and ends at the point. Routes, tours and `via` share the rule, `verify` has its own, and `Navigate` accepts such a leg with or without its token.
The 12 m are the least that counts as just past for a driver.

**Tests.** `JustPast.HoldsForAPickupJustBehindTheDropOff` and `Pairs.APointJustBehindAStopIsReachedWithItInEveryCall`.

**Cost.** Such a leg does not start where the last has ended, so the route's line is up to 12 m longer than its distance. The oracles of B9 and G9 allow for that on just those legs. Keeping the car at the stop would avoid it, but then a point's positions would depend on the point before it. A point that lies behind a junction still takes the drive.
