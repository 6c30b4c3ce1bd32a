# A Fleet takes a late fix for the newest

Status: fixed. Found by a tester (a model).

**Seen.** After two fixes were swapped, a driver who was heading away was timed at 27 s, where 169 s is right, in both libraries.

**Cause.** `update` overwrote the point without comparing times.

**Fix.** A fix that is older than the newest is ignored. A second one in order that is over a minute older is believed, so that a wrong time freezes nobody.

**Test.** `test_both_fleets_ignore_a_late_fix_but_follow_a_clock_that_goes_back`.

**Cost and wrong turns.** A fix that is under a minute ahead holds its driver for that long. I first believed the time that is nearer to now, which [froze drivers whose clocks went back](fleet-freezes-after-clock-goes-back.md).
