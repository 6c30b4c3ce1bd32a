# A Fleet takes a late fix for the newest

Status: fixed. Found by a tester (a model).

**Seen.** After two fixes were swapped, a driver who was heading away was timed at 27 s, where 169 s is right, in both libraries.

**Cause.** `update` overwrote the point without comparing times.

**Fix.** A fix that is older than the newest is ignored. Of two times that are over a minute apart, the one nearer to now is believed, so that one from the future freezes nobody.

**Test.** `test_both_fleets_ignore_a_late_fix_but_not_those_after_one_from_the_future`.

**Cost and wrong turns.** A fix that is under a minute ahead holds its driver for that long. Going by the machine's clock alone was not tried, as a replay of old or simulated fixes must keep their order too.
