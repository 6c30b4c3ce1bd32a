# Some replies heeded a trail and did not say so

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** An isochrone, and a stop of `Navigate`.

**Cause.** `has_trails` left those points out.

**Fix.** It has them.

**Tests.** `traces_test`: `test_every_call_says_that_it_heeds_a_trail`.

**Cost.** None was seen.
