# Python's `navigate` forgot what the route avoids, and answers hid a missing lease

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** It advised the toll road.

The cases are `conn-python-navigate-forgets-avoid` and `conn-python-hides-missing-lease`.

**Cause.** `profile` and `avoid` had the defaults of a new call. `Snapshot` had no `no_lease`.

**Fix.** They default to the route's, which its snapshot's metric names. `Snapshot` has the field.

**Tests.** `python_timeouts_test`: `Metrics`.

**Cost.** A caller who wants another metric must say so.
