# Behind HAProxy, a large OSRM table was run 71 times and failed

Status: fixed. Found by a tester (a model) while comparing calls through the balancers with direct ones.

**Seen.** Of six tables of 1,000 x 1,000, four got 504. They cost the nodes 31 s of CPU, against 1 s when sent direct.

**Cause.** Their polyline had an early `?`, at which HAProxy's `path_len` stops. So each counted as a single trip, which gets many short
tries and no long one.

**Fix.** Any path with a polyline counts as having many points.

**Test.** `test_a_table_is_not_taken_for_a_single_trip_by_a_question_mark_in_its_polyline` in `tests/end_to_end/balancer_tries_test.py`.

**Cost.** None.
