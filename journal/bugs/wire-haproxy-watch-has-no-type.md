# HAProxy's refusal to watch health was no gRPC reply

Status: fixed. Found in the warning that HAProxy printed at each start.

**Seen.** The reply had `grpc-status` 12 and no `content-type`. gRPC's C library accepts that. The protocol demands the type, so a stricter library could take the balancer for unhealthy. None was tried.

**Cause.** HAProxy ignores that header in `http-request return`.

**Fix.** It is set after the reply is made.

**Test.** `test_haproxy_refuses_a_watch_of_health_with_the_type_that_grpc_demands`.

**Cost.** None.
