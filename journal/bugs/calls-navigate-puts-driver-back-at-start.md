# `Navigate` puts a driver on a motorway back at the start beside it

Status: open. Found by a tester (a model).

**Seen.** On Porto, a driver 1,950 m along a route got 409 s, where 0.9.0 gives 301 s. That was 6 of 14,025 fixes with no heading or trail.

**Cause.** Such a point is not placed on a motorway, bridge or tunnel if another road is near. If that other road is the route's first, `prefer_start` takes the driver not to have left.

**Tried.** A driver who has not moved sends the same request, and [needs the other answer](conn-navigate-rejects-own-route.md). A heading, a trail, or leaving out the segments that were passed tells them apart.

**Test.** None of its own. [use-python-navigate-counts-first-pass](use-python-navigate-counts-first-pass.md) has the expected failure of this kind.
