# Fixes that were sent again erased the example dispatcher's fare

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** A phone sent two early fixes again near the end of a ride of 2,960 m, and the fare was 360 m. Both `Fleet`s took the second for the newest. A first `unix_ms` of -1 made Python's `fleet[driver]` raise `KeyError`.

**Cause.** [Two old fixes in order](fleet-freezes-after-clock-goes-back.md) counted as a clock that was put back, and the example then deleted all later fixes for good. Python took a negative time for an earlier one than none.

**Fix.** The example no longer judges fixes as they come. It keeps all, and orders them when it prices the trip: by their times, or else as they came and with no times, whichever draws the shorter line. It leaves the choice of the newest fix to its `Fleet`.
Both `Fleet`s believe old fixes only if they go on for 75 s, as the server does, or if two of them go on from before a lone leap ahead. A negative time counts as none.

**Tests.** `test_nor_do_early_fixes_that_come_again_or_a_clock_that_is_put_back` and `test_both_fleets_ignore_a_late_fix_but_follow_a_clock_that_goes_back`.

**Cost.** A driver whose clock really goes back by over a minute stays at the old place for 75 s, where it was one fix. A resent run of over 75 s still displaces the newest fix until the next comes. A trip with both late fixes and a clock that was set has no right order in the example.
