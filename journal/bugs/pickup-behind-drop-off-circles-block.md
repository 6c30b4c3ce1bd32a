# A pickup just behind a drop-off takes a drive round the block

Status: open. Found by a tester (a model) on 0.11.0.

**Seen.** A pickup 1 m behind the drop-off in `via`, as at one hotel's door, costs 88 s to 127 s.

**Cause.** The car leaves a stop from the stop's own position. [The allowance for a fix's error](field-finishing-driver-circles-block.md) covers only the driver's first leg, and two pins have no error that the call states.

**A fix** would let a stop's departures reach back a few metres for the next point only. Routes, tours, `Navigate` and `verify` all rely on a leg starting where the last has ended, so each would have to follow. It has not been tried.

**Tests.** `JustPast.ShouldHoldForAPickupJustBehindTheDropOff` is expected to fail.
