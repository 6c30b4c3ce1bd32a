# The Python client's timeout did not bound a call

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The timeout was the socket's, and started again with each packet: a call of 0.3 s took 4 s. Each send and read now gets
only the time that is left. Looking up a name takes no timeout, so an attempt runs on a thread that can be left behind.

A token with its line end gave an error that showed it. Both libraries now drop the line end, and refuse a token of
several lines without quoting it.

Tests: `test_the_timeout_ends_*` and `test_a_token_may_end_its_line_and_no_error_shows_one` in `python_transport_test.py`.

Cost: a short-lived thread for [each attempt](use-python-never-connects.md).
