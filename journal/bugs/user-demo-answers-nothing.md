# The demo asked about a place in the sea

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** All 50 drivers got -1.

**Cause.** The script took the wrong columns of `map info` for a place, and no test ran it.

**Fix.** It reads the last two columns.

**Tests.** `manual_test` runs the demo.

**Cost.** None was seen.
