# A map with another clock moved the rush hour

Status: fixed. Found by a tester (a model).

**Seen.** After a switch from a map in UTC to one in Tokyo's time, the rush of 08:30 came at 23:30.

**Cause.** Each square got the new map's clock, and its half hours unshifted.

**Fix.** They move by the difference of the clocks at the switch. A week from vendors alone stays, as their rows are in local time.

**Test.** `test_a_rush_keeps_its_time_on_a_map_with_another_clock` in `history_test.py`.

**Cost.** A week of both kinds moves whole, so its answers stay as they were. Holidays wrap round their own midnight.
