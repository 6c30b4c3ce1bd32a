# Behind HAProxy, a stored push was called `unavailable`

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** HAProxy's own 502 and 504 were HTML pages, which clients read as "not stored".

**Cause.** Only their status was changed. The Python client saw no doubt in a proxy's 502 or 504.

**Fix.** The backends for pushes have Connect's errors as their pages, and the Python client doubts those statuses from any proxy. Over gRPC [the fault stays](wire-balancers-hide-stored-batch.md).

**Tests.** `balancer_refusals_test`: `test_a_push_that_was_broken_off_is_not_called_refused`. `python_transport_test`: `test_a_proxys_lost_reply_does_not_hide_that_a_batch_may_be_stored`.

**Cost.** None was seen.
