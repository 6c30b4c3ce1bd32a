# Behind nginx, a large answer that took about 100 ms was cut off

Status: fixed. Found by a tester (a model) while sending one call at a time to an idle cluster.

**Seen.** 6 of 105 OSRM tables of 417 points, and 3 of 46 routes with steps, were an HTTP 200 with part of its body. 24 of 134 gRPC matrices of 500 x 500 got
`INTERNAL`.

**Cause.** nginx does not move a timer by less than 300 ms. So a short try's 100 ms bound the whole reply, and not each pause in it. Once the header has been passed on
it is too late for another try. A request of under 10 kB can have an answer of megabytes, and nginx cannot act on a reply's length.

**Fix.** nginx tells the node of the limit. The node gives HTTP 412 in place of a large answer that might not be through in time, and nginx then makes a longer try.
The same case now lost none of 103, 43 and 124.

At first that was the long try, and another tester (a model) saw a frozen node hold 1 of 9 such calls. Two tries of 1 s now come before it, and two of 5 s for an answer that is
too large for those.

**Limit.** An answer can still be cut off if it comes in at well under 20 MB a second, or [pauses on the way](wire-nginx-cuts-grpc-answer.md).

**Tests.** `HttpTest.GivesUpALargeAnswer*`, `test_nginx_cuts_off_no_answer_that_takes_long_to_come_in` and
`test_nginx_takes_a_*_answer_past_a_frozen_node` in `tests/end_to_end/balancer_refusals_test.py`, and
`test_nginx_gives_a_long_try_to_an_answer_that_a_node_gives_up` in `balancers_test.py`.

**Cost.** A new request header, `Kestrel-Short-Try-Ms`, which older nodes ignore. Behind nginx an answer of over 1 MB to a small query is worked out twice, and so is
one of over 14 kB that is ready after about 50 ms. A frozen node can cost it 1 s more. One of over about 8 MB is worked out a third time, in a try that a frozen node can hold for 5 s. A call whose own
`Connect-Timeout-Ms` runs out within a short try is tried once more.
