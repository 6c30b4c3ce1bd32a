# A Python call failed or hung once the main thread had ended

Status: fixed.

Found by a tester (a model) while trying to break the fix of [`use-python-never-connects`](use-python-never-connects.md).

**Seen.** On Python 3.12.2, `push_probes` raised `RuntimeError` in an `atexit` handler, and in a thread that outlived the main
one. 0.5.0 stored both batches. On 3.11, a call from a destructor at exit hung the process.

**Cause.** Every attempt needed a new thread, and a program that is ending gets none.

**Fix.** The attempt then runs on the caller's thread, until the next is due.

**Tests.** `test_a_program_that_can_start_no_thread_still_gets_past_a_frozen_node` and
`test_a_destructor_can_call_while_the_program_ends` in `python_transport_test.py`.

**Cost.** In such a call attempts do not overlap, and looking up a name can outlast the timeout.
