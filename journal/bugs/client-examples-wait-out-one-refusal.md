# The Go and Java examples waited out one node's refusal before they tried another

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With one node full and one idle, half of the calls with 900 ms failed.

**Cause.** `Kestrel-Retry-After-Ms` paused the whole call.

**Fix.** A call keeps a time for each URL, and goes to the one that is due first.

**Test.** `tests/end_to_end/go_and_java_test.py`, whose refusing servers now ask for a minute.

**Cost.** A dozen lines in each example.
