# A client with an endless deadline failed every call

Status: fixed. Found by a tester (a model) while trying the C++ client's options.

**Seen.** With `Duration::max()` for a deadline, every call of the C++ client failed at once. With `timeout=math.inf`, Python's raised `OverflowError`.

**Cause.** The sum with the present time overflowed, and Python's locks and sockets cannot wait that long.

**Fix.** Both libraries count a time of over a week as a week.

**Tests.** `Client.TakesTheLongestDurationForADeadline`, and `test_a_timeout_may_be_endless` in `tests/end_to_end/python_transport_test.py`.

**Cost.** None.
