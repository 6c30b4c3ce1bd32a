# One stray moved a driver who was sent to Navigate as a Fleet's point

Status: fixed. Found by a tester (a model). 0.11.0 has it too.

**Seen.** One fix that strayed by 200 m gave `off_route`, where the same fix as it came did not.

**Cause.** Both `Fleet`s took the time, speed and accuracy off their points, as the hint stands for those. But it does so only for placing, and `Navigate`'s filter reads them from the point.

**Fix.** They take off only the trail and the previous hint. The manual says which calls need the rest.

**Tests.** `test_a_fleet_keeps_every_field_that_a_hint_does_not_stand_for`, and for C++ `test_both_fleets_ignore_a_late_fix_but_follow_a_clock_that_goes_back`.

**Cost.** Up to 25 bytes more for each driver in a request.
