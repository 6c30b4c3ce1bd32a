# Python's `navigate` gave a whole loop as the time left to a driver about to arrive

Status: fixed. Found by a tester (a model) while driving routes round a block, which end on their first segment.

**Seen.** Six metres before the pickup, `remaining` was 185 s. It was wrong on 83 of 83 such trips, and on none over HTTP.

**Cause.** A caller must leave out the segments that are passed, and the Python client dropped their count.

**Fix.** `Navigation.segments_passed` gives it, and `Route.without_first` leaves them out. The manual's example does both. The client does not do it by
itself, as a route may be used for several drivers or guesses.

**Second fix.** A fastest route comes back to its first segment only if it starts beyond its end. So a driver who is over 3 m short of the end is on the last pass, whatever is sent.

**What cannot be mended.** On a road that the route drives both ways, a driver with no heading or trail sends the same call on either pass. The first is taken, which hides no closure.

**Test.** `test_python_can_leave_out_the_segments_that_a_driver_has_passed` in `tests/end_to_end/clients_test.py`.
`Navigate.TimesADriverWhoHasComeRoundTheBlockFromTheLastPass` shows the second fix.

**Cost.** A driver who starts just past the destination, and whom a GPS error puts short of it, is told of those few metres.
