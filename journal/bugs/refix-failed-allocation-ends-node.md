# A failed allocation ends a query node

Status: fixed for callers' connections. Elsewhere the node ends on purpose. Found by a tester (a model).

**Seen.** Under RLIMIT_DATA with 100 or 500 MB to spare, 150 large matrices with a departure aborted the node with `std::bad_alloc`. Under a cgroup's limit, allocations do not fail.

**Cause.** Only the work on calls contained exceptions. Traces had them from a connection's read buffer, and from a request's body.

**Fix.** A server's connection that cannot allocate as it reads or writes is closed. Under a debugger, none of eight bursts then ended the node, with 100 or 30 MB to spare, against two of four before. But the tester's own case still fails: one burst of five ended the node, at a place that was not traced.

**Failed attempt.** Catching only where the read buffer grows left the body.

**Test.** `FailedAllocation.EndsOnlyTheConnectionOfItsRequestOrResponse`.

**Cost.** The other calls on that connection fail too.

**Elsewhere.** Any other allocation still ends the node, as in accepting a connection, reading a peer's reply or staging a snapshot. Catching around a whole loop would go on with state that is half changed, where the store must stop.

**Why that is no serious hole.** It takes a limit that nothing in `deploy/` sets, or strict overcommit. Otherwise the kernel kills a node that runs out, which no handler could prevent. Either way the node is gone as after `kill -9`, which costs only time. A query, a traffic and the only ingest node each had RLIMIT_DATA lowered to 4 KiB under calls and pushes. Each aborted within 5 s, and none gave a wrong time. After each restart, the times and a closure were as before.
