# One failed call hung a multiprocessing pool

Status: fixed. Found by a tester (a model) while testing 0.5.0.

`KestrelError` could not be unpickled, so the pool's result thread died. It now has a `__reduce__`.

Test: `test_an_error_can_be_passed_between_processes` in `python_transport_test.py`.
