# Departures dropped a speed file that lay over another override

Status: fixed, probably by 242f974e or fc7c1f6d. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** With `ignore` beneath a speed file, a call with no departure got the file's 648 s. With a departure of that very second it got 118 s.

**Cause.** A slot counted on today's speeds to carry a file with no start, and any other override wiped those.

**Fix.** Slots [rank overrides as live speeds do](../layers.md).

**Test.** `test_a_speed_file_with_no_start_holds_for_as_long_as_it_lasts` in `profile_departures_test.py` has the file, with no override beneath it.
