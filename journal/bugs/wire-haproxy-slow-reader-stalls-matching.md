# Behind HAProxy, a caller that read a table slowly held up other callers

Status: fixed for matching calls, large calls and detailed OSRM routes. Found by a tester (a model) while reading answers slowly through the balancers. It was in 0.5.0 too.

**Seen.** Three callers each read a table of 1.3 MB at 20 kB/s. Over half of the others' matching calls then took over 300 ms, and up to 6.4 s.
Behind nginx, or straight to a node, none did.

**Cause.** Calls of different callers shared HTTP/2 connections, both to the nodes and on HAProxy's second pass. HAProxy 2.6 stops reading such a
connection while any one stream's buffer is full.

**Fix.** Long tries and the second pass use `http-reuse safe`, which keeps callers apart. Short tries still share connections to the nodes, which
an overload needs. A request's size does not tell its answer's, so they pass on no answer of over 64 kB, and leave it to the long try. In the
same case the slowest matching call took 0.04 s.

An engineer (a model) who tried to break this found that a short OSRM route counted as a single trip, whatever its answer. With twelve callers not reading
a route of 330 kB, half of the others' trips took over 0.1 s, and up to 1.2 s. A route that asks for steps, annotations or GeoJSON now goes the way of
a matching call, and the slowest trip took 0.01 s.

**Still open.** Single trips, other routes, calls beyond the 1,000 in short tries, and calls while no node is ready still share connections whatever their answers' size.
A slow reader there can hold up others of its kind. With stand-in nodes and six callers not reading a route of 8 MB, 8 of 20 others' routes lost a try of 150 ms.

**Failed attempt.** Every route took the second pass, and went on to the long try if its answer was over 64 kB. That cured it. But with `bench/balancers` and HAProxy on one
core, a call took about 25% more CPU, and 21% of matching calls failed in a burst. Without it, 1% failed in a burst 45% larger. Calls also went on failing after an overload. It was undone.

**Test.** `test_callers_that_read_no_answer_hold_up_no_others` in `tests/end_to_end/balancers_test.py`, and
`test_a_route_with_a_large_answer_is_not_taken_for_a_single_trip` in `balancer_tries_test.py`.
`test_haproxy_gives_a_route_that_is_not_read_its_own_connection` in `balancer_refusals_test.py` is expected to fail.

**Cost.** A small query with an answer of over 64 kB is worked out twice. Large calls, and matching calls that miss their short tries, may open a
connection to a node. HAProxy's file has one more list of nodes. At 2,900 calls a second HAProxy took about 150 µs for each, before and after, in one run.
Detailed OSRM routes pass through HAProxy twice.
