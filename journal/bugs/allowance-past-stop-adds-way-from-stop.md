# The allowance past a stop can add the way from that stop to a trip

Status: open. Found by a developer's random test.

**Seen.** A driver who is just past a stop starts at it. If the fastest trip from the fix would have passed the stop again anyway, as after turning round, the trip is slower than that of a driver who gets no allowance. It is slower by at most the time from the stop to the fix, which are up to 62 m apart. On random towns that were made to provoke it, 559 of about 6,000 trips were slower in one run, the worst by 130 s.

**Cause.** A start has one position on each segment, so the stop's position replaces the driver's own.

**Why it is open.** A start with both positions would reach every search and every reader of `positions`, and was not tried. It would also have a driver who stands at the drop-off make that stop only on the way back.

[Making the stop at once](t-clients-driver-at-junction-stop-circles-first.md) does not end it, as the trip still starts at the stop. It would end if the car left the stop from its own fix, which is wrong by as much whenever it is the fix that errs.
That rule adds one case beyond the bound: the trip no longer gets through a private road by making its stop in there on a later pass.

**Test.** `Pairs.TheAllowancePastAStopCostsNoTripMoreThanTheWayFromThatStop` demands the bound, and expects the stricter rule to fail.
