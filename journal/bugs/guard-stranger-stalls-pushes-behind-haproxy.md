# A caller with no token stalled all pushes

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Behind HAProxy, refused pushes of 4 MB held others' for 35 s.

**Cause.** A node resets a refused stream while its body is being sent. HAProxy 2.6 then sends nothing more on that connection, which callers shared.

**Fix.** The backends that take large bodies use `http-reuse safe`. None of 8,776 pushes was then held up.

**Tests.** `balancer_refusals_test`: `test_haproxy_gives_each_sender_its_own_connection`. Its first form wrongly assumed that `safe` never reuses an idle connection.

**Cost.** A connection to a node for each sender that has a push in flight. That was not timed.
