# A pickup just behind a drop-off takes a drive round the block

Status: open. Found by a tester (a model) on 0.11.0.

**Seen.** A pickup 1 m behind the drop-off in `via`, as at one hotel's door, costs 88 s to 127 s.

**Cause.** The car leaves a stop from the stop's own position. [The allowance for a fix's error](field-finishing-driver-circles-block.md) covers only the driver's first leg, and two pins have no error that the call states.

**A fix** would let a stop's departures reach back a few metres for the next point only. Routes, tours, `Navigate` and `verify` all rely on a leg starting where the last has ended, so each would have to follow.

**A fix that was taken out again.** A point up to 12 m behind a stop on the same segment was reached with that stop, by a leg that started and ended at the point. Routes, tours, `via`, `Navigate` and `verify` all agreed on it in random towns. But [a route through points 10 m apart then took no time](t-jams-close-waypoints-take-no-time.md), which is worse. The route's line also stepped back by more than its distance, so the oracles of B9 and G9 had to be looser. They are as strict as before again.

Another attempt must keep the car at the stop, so that steps back never add up, and must not count a point as behind if the car can reach it by driving on. A point's positions then depend on the point before it, which the search over a route's stops does not allow for.

**Tests.** `JustPast.ShouldHoldForAPickupJustBehindTheDropOff` is expected to fail.
