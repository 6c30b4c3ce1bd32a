# A Fleet's bicycles were timed as cars

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** In a mixed matching call, a point of a `Fleet` of bicycles got about half its time, and beat a car that was quicker. A fix that named its profile, or had a `via`, failed the whole update.

**Cause.** Neither `Fleet` put its profile on its points, and both passed to `Place` the fields that it refuses.

**Fix.** A `Fleet` of any profile but the car's names it on each point, and leaves those fields out of `Place`. So that the point still fits every call, a node takes a `profile` that repeats the call's. In a call of another profile, it gets an error in place of a wrong time.

**Cost.** Such a point is up to 11 bytes longer. A node of 0.11.0 takes it only as a matrix's source, so nodes must be upgraded before the libraries of such fleets.
Cars are left unnamed so that they need no such order, and so a car in a call for bicycles must still be named by hand.

**Tests.** `test_a_fleet_of_bicycles_is_timed_as_bicycles_or_refused` in `place_test.py`.
