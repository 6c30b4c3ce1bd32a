# A week of 0.9.0 that loses its index stays degraded

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** After all its files come again the times are right, but departures stay degraded until a day of live probes. So do those of a region that a switch has cut anew.

**Cause.** Such a week has no hash of its files until it is next saved.

**Fix.** [An import begins a damaged week anew](../damaged-week.md), which has the cost too. An owner hashes such a week's files in its first seal.
An index that is lost before that needs a reset. So can one of a region that was cut from a larger one.

**Test.** `MixedWeek.ItsFileMendsAWeekOfTheLastReleaseThatHasLostItsIndex`, and `test_a_reset_ends_the_damage_of_a_week_whose_file_is_gone` in `history_test.py`.
