# A failed allocation ends a query node

Status: open. Found by a tester (a model).

**Seen.** Under RLIMIT_DATA with 100 or 500 MB to spare, 150 large matrices with a departure abort the node with `std::bad_alloc`. Under a cgroup's limit, allocations do not fail.

**Cause.** Only the work on calls contains exceptions. The tester's trace had one from `Wire::make_room`.

**Failed attempt.** `Wire::make_room` caught it and closed the connection, and [waiting matrices were bounded](refix-departure-matrices-fill-memory.md). In two runs, one and two bursts of five still ended the node, at a place that was not traced, against three without the catch. All had 100 MB to spare. The catch was taken out again. Any allocation on any thread can be the one that fails. Catching around a whole loop would go on with state that is half changed, where the store must stop.

**Test.** None: which allocation fails is a matter of timing, so an expected failure would be flaky.
