# The Python client gave up on routes of nine points while batch jobs ran

Status: fixed. Found by a tester (a model) while sending small calls beside large ones.

**Seen.** 8 of 15 routes of nine points failed with `deadline_exceeded`, and none of eight points.

**Cause.** Nodes queue a route of over eight points behind large calls, but the client gave one of up to 100 its short timeout. So it did with every `navigate`.

**Fix.** It draws the line where the nodes do.

**Test.** `tests/end_to_end/python_timeouts_test.py`.

**Cost.** Such calls go by `bulk_timeout`, which is 10 s, and no longer by `timeout`.
