# `Navigate` puts a driver on a motorway back at the start beside it

Status: cannot be mended. Its fix was undone. Found by a tester (a model).

**Seen.** On Porto, a driver 1,950 m along a route got 409 s, where 0.9.0 gives 301 s. That was 6 of 14,025 fixes with no heading or trail.

**Cause.** Such a point is not placed on a motorway, bridge or tunnel if another road is near. If that other road is the route's first, `prefer_start` takes the driver not to have left.

**Tried.** A driver who has not moved sends the same request, and [needs the other answer](conn-navigate-rejects-own-route.md). A heading, a trail, or leaving out the segments that were passed tells them apart.

**Undone.** A fix within 10 m of a later part at ground level, and 18 m nearer to it than to the start, was taken to be on that part. A tester (a model) then saw a fresh route timed 2.2 km short.
At the starts of 15,000 routes between random points in Porto, with no heading, `Navigate` was over 100 m short 25 times with that rule, by up to 2.5 km. It was so 3 times without the rule, and 96 times in 0.9.0.
The caller of a fresh route has no passed segments to leave out, so that error is the worse one.

**Why it cannot be mended.** `Route` starts a fix on the motorway on the street beside it. So a driver who has just asked, and one who passes there later, send the same fix and the same segments.

**Test.** `Placing.NavigateTellsAStartBesideAMotorwayFromALaterPass` shows that the requests are the same, and what tells them apart.
