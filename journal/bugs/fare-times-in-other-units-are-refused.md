# `Match` refused times that a trail takes

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** Times in seconds or µs gave `invalid_argument`, though the manual says "as in a trail".

**Cause.** The call had a check of its own.

**Fix.** It reads units as a trail does. Milliseconds among another unit are still refused.

**Tests.** `traces_test`: `test_times_may_be_in_any_unit_that_a_trail_takes`.

**Cost.** None was seen.
