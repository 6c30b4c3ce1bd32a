# Navigate forgot the roads that its route avoided

Status: fixed. Found by a tester (a model).

**Seen.** A route was planned with `avoid: ["toll"]`. A `Navigate` call with its `progress` and no `avoid` advised the toll road.

**Cause.** The token remembered `continueStraight`, but not `avoid`.

**Fix.** From feature level 4 on, the token has the avoided kinds. The node that receives a call with no `avoid` gives it those, before the call is ranked, passed on or given a metric. A call's own `avoid` wins. Python's `avoid=()` still lifts it, by sending no token.

**Test.** `Progress.TheTokenRemembersTheRoadsThatItsRouteAvoids`, and `test_navigate_remembers_the_roads_that_its_route_avoids` in `tours_test.py`.

**Cost.** The token is decoded once more in each call, and has two more bytes if roads are avoided. A caller can no longer lift `avoid` by leaving it out, and asks for a new route instead.
