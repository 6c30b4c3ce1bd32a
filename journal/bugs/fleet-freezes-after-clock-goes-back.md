# A Fleet freezes a driver whose clock is put back

Status: fixed. Found by a tester (a model), in a fix that was not yet released. The rule below [has since been replaced](t-clients-late-fixes-erase-dispatchers-fare.md).

**Seen.** After a phone's clock went back by five minutes or more, every later fix was dropped until it had caught up.

**Cause.** My fix for [late fixes](fleet-takes-late-fix-for-newest.md) believed the time that was nearer to now, however many fixes said otherwise.

**Fix.** A fix that is over a minute older than the newest is believed if it is the second such fix in order. The machine's clock has no say. Both libraries and the example go by that.

**Test.** `test_both_fleets_ignore_a_late_fix_but_follow_a_clock_that_goes_back`.

**Cost and wrong turns.** Two old fixes in order displace the newest until the next one comes, as any did in 0.11.0.
