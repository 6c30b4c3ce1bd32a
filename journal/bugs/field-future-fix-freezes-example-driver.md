# One fix from the future freezes the example's driver

Status: fixed. Found by a tester (a model).

**Seen.** After a fix that was dated five years ahead, every later one was dropped as late.

**Cause.** The example took only fixes that were later than the last.

**Fix.** A second fix in order that is over a minute older than the newest is believed, [as in a `Fleet`](fleet-freezes-after-clock-goes-back.md). A trace drops the fixes that so turn out to be misdated.

**Test.** `test_one_fix_from_the_future_does_not_freeze_its_driver_or_spoil_the_fare`.

**Cost and wrong turns.** A fix that is under a minute ahead still holds its driver for that long.
