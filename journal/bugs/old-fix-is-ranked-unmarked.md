# A driver whose fix is hours old is ranked unmarked

Status: fixed. Found by a tester (a model) on 0.11.0.

**Seen.** A matching call times such a driver as if it were there now, and the reply has no sign of it.

**Cause.** A point's `unixMs` is used only to follow the driver.

**Fix.** From feature level 4 on, a matrix lists in `oldFixes` the sources whose `unixMs` is over five minutes older than the snapshot. It goes by the snapshot's time, so that all nodes agree. Both `Fleet`s now [keep the time](t-clients-fleet-point-misleads-navigate.md) on their points.
The driver keeps its time, as a parked phone may be silent and only the platform knows whether to trust it.

**Test.** `test_a_driver_whose_fix_is_hours_old_is_listed` in `place_test.py`.

**Cost.** One new field of the reply. A point that is sent with a hint and no `unixMs` is never listed.
