# Behind HAProxy, a frozen node outlasts the Python client

Status: fixed for pushes, and open for large queries. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** A push of one probe, or a matrix of 13 kB, that met a frozen node failed after the client's 10 s.

**Cause.** HAProxy tried another node only after 35 s.

**Fix.** A push that fits the buffer gets tries of 4 s. A large query may rightly take 30 s, so it still has only long tries. Ending
the sessions of a node that fails its check would end those of a node that is stopping in order too.

**Tests.** `balancer_refusals_test`: `test_haproxy_soon_takes_a_push_past_a_frozen_node`.

**Cost.** A push that takes over 4 s is sent up to three times, while fewer than 32 are in flight.
