# A driver whose fix is hours old is ranked unmarked

Status: open. Found by a tester (a model) on 0.11.0.

**Seen.** A matching call times such a driver as if it were there now, and the reply has no sign of it.

**Cause.** A point's `unixMs` is used only to follow the driver.

**A fix** would list the sources whose `unixMs` is minutes older than the snapshot, in a new field of the reply. That alone would miss every driver of a `Fleet`, since a hint stands for the time and does not hold it.
So hints would have to carry the time, or both `Fleet`s send it. It has not been tried.

**Tests.** `test_a_driver_whose_fix_is_hours_old_should_be_marked` in `place_test.py` is expected to fail.
