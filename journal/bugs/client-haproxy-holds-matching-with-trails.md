# Behind HAProxy, a frozen node held a matching call with trails for 35 s

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Such a call has 22 KB.

**Cause.** Any body of 12,000 bytes got only long tries.

**Fix.** A matrix with a trail gets the short tries too, if it fits the buffer. Giving them to every such matrix was tried first, but would start large ones four times.

**Tests.** `balancer_tries_test`: `test_haproxy_takes_a_small_query_from_a_silent_node_after_a_short_try`.

**Cost.** HAProxy scans the bodies of large matrices.
