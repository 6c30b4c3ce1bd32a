# A gathered call waited as long as its batch's first

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With one node frozen, 23 to 45 of 72 plain calls timed out beside calls with `avoid`.

**Cause.** Calls were gathered whatever their deadlines.

**Fix.** A call joins a batch only if their deadlines differ by under a tenth of its time.

**Tests.** `python_timeouts_test`: `test_a_call_joins_no_batch_that_has_far_more_time`. The case shows it on a cluster.

**Cost.** Mixed calls are gathered less.
