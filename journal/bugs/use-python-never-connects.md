# With several URLs, the Python client failed every slow call

Status: fixed.

Found by a tester (a model) while calling healthy nodes through a proxy that adds 80 ms to a round trip.

**Seen.** With the default timeout and one URL, 30 of 30 calls succeeded. With three URLs none did.

**Cause.** The first node got half of the time, and its connection was then closed. So no connection ever became warm, and
no call that needs half of its timeout could succeed.

**Fix.** Each attempt runs on a thread until the call's deadline. The next node is still called after half of the time left,
and the first answer counts.

**Test.** `test_a_slow_first_attempt_still_wins_after_the_next_has_begun` in `python_transport_test.py`.

**Cost.** A 1 x 1 matrix on loopback takes 0.4 ms in place of 0.2 (the mean of 3,000 calls in a row, twice). On busy cores it
took 0.7 and 1.5 ms in place of 0.3 and 0.4. A slow call can be worked on by several nodes at once.
