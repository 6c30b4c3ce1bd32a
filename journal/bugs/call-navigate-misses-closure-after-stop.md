# `Navigate` missed a closed road that leaves a stop

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With a stop at a corner, the driver was kept on a route over a closure.

**Cause.** Only the turns within each leg were checked.

**Fix.** `may_go_on` allows the step between legs only by an open turn, or by one of the halts that `Route` would use now.

**Tests.** `Navigate.LetsNoRoutePassThatEntersAClosedRoadAtAStop`.

**Cost.** Under barriers, a stop at which the route turns round is placed twice.
