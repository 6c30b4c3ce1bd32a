# Behind HAProxy, a frozen node outlasts the Python client

Status: fixed for pushes, and open for large queries. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** A push of one probe, or a matrix of 13 kB, that met a frozen node failed after the client's 10 s.

**Cause.** HAProxy tried another node only after 35 s.

**Fix.** A push that fits the buffer gets tries of 4 s. A large query may rightly take 30 s, so it still has only long tries.

**Failed attempt.** Large queries took a second pass, whose first step ended its sessions on a node that failed the check of `/live`. All 431 then passed a frozen node. But when every node stalled for 4 s, 6 of 6 failed, against 2 of 6 without it. Crowded cores cause such stalls. It would also cut off the last answers of a node that stops in order.

**Tests.** `balancer_refusals_test`: `test_haproxy_soon_takes_a_push_past_a_frozen_node`. `test_haproxy_soon_takes_a_large_query_past_a_frozen_node` is expected to fail.

**Cost.** A push that takes over 4 s is sent up to three times, while fewer than 32 are in flight.
