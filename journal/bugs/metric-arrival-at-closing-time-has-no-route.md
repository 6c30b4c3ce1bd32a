# An arrival at closing time had no route

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A route to arrive on the hour, when the only bridge closes, got `not_found`.

**Cause.** It was first timed under the slot that starts at that instant.

**Fix.** A trip is over at its arrival, so its first slot is that of the millisecond before.

**Tests.** `trip_slots_test`: `test_an_arrival_at_closing_time_is_not_timed_under_the_closure`.

**Cost.** None.
