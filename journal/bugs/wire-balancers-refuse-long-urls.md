# The shipped balancers refused OSRM calls that the nodes accept

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A table of 450 coordinates got HTTP 414 from nginx, and one of 800 got 400 from HAProxy.

**Cause.** Both had their default buffers.

**Fix.** They take 72 KiB. A long URL starts with the long try, as a large body does.

**Test.** `test_urls_as_long_as_a_node_takes_pass` in `balancers_test.py`.

**Cost.** Each of HAProxy's buffers takes 72 KiB in place of 16, while it is in use.
