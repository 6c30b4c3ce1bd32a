# A bad route was called `unavailable`

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With `refuseDegraded` it got 503, which is tried again.

**Cause.** The refusal replaced any error of a job.

**Fix.** It leaves `invalid_argument` alone.

**Tests.** `traces_test`: `test_a_bad_route_is_a_bad_argument_though_degraded_answers_are_refused`.

**Cost.** None was seen.
