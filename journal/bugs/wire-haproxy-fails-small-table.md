# Behind HAProxy, a small table failed while batch jobs ran

Status: fixed. Found by a tester (a model) while comparing calls through the two balancers.

**Seen.** Four callers kept two query nodes busy with matrices of 0.5 s each. An OSRM table of 4 x 4 with distances then got 504 after 10.75 s, in 4 of 8 calls.
Behind nginx all 139 passed.

**Cause.** HAProxy took any body under 256 bytes, or path under 120, for a single trip, which gets 71 tries of 150 ms and no long one. But a node queues some
such calls behind large ones: a matrix of over ten pairs with distances, and a route of over three points with `continue_straight`.

**Fix.** A call that can have so many points counts as a matching call, which ends with a long try.

**Test.** `test_haproxy_takes_no_call_that_may_wait_behind_large_ones_for_a_single_trip` in `tests/end_to_end/balancer_tries_test.py`.

**Cost.** Such calls take a second pass through HAProxy. So does a protobuf route of 80 bytes or more with only two or three points.
