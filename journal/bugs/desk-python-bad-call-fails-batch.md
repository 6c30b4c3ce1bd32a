# One bad call fails a whole Python batch

Status: fixed. Found by a tester (a model).

**Seen.** A call with no sources, or a negative `dwell_ms`, made `batch` raise, and for the first with a plain `ValueError`.

**Cause.** All requests were built first, and nothing was caught.

**Fix.** A call that cannot be built gets its `KestrelError` in its place, and the others are sent.

**Test.** `test_a_call_that_python_cannot_send_gets_its_error_in_its_place`.

**Cost and wrong turns.** Nothing. A single call with points of the wrong shape still raises `ValueError`, which programs may catch.
