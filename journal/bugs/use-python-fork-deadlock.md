# A forked Python process could hang in its first call

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The child inherited a lock that another thread of its parent held. One lock now guards all clients' state, it is never
held across I/O, and a fork waits for it. None of 6,409 children hung.

Test: `test_a_process_that_is_forked_while_a_thread_holds_the_lock_can_call` in `python_transport_test.py`.
