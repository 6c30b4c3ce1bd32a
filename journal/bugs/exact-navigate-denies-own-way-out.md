# Navigate called its own way out of a closure `off_route`

Status: partly fixed. Found by a tester (a model) while driving routes that start in a closure.

**How it showed.** A driver on a closed two-way road got a route that began by turning round. Sent back from the same place, that route was
`off_route`, and `changeRoute` advised the same route again, at every call.

**Cause.** `Navigate` looked for the driver only on segments that fit the heading. Placing may turn a driver who is shut in round.

**Fix.** If such a driver is not found on the route, the places where placing starts them count too. Snapshots of 0.5.0 and before keep
their answer.

**Tests.** `Placing.NavigateKeepsToARouteThatTurnsADriverRoundInAClosure` and
`RandomPlacing.NavigateAcceptsTheRouteThatADriverInAClosureHasJustGot`. On its 100 maps, 760 drivers got `off_route` before. The 12 who
still do are placed on another road over 35 m away, as they would be with no closure.

**Cost.** One more snap for a driver who is off the route while anything is closed. Under a kept snapshot of 0.6.0, such a call now has no
`problem` either.

**With no heading.** Found by a tester (a model) while driving fresh routes among closures. A way out of a dead end may begin with a U-turn at
its end. On the way back, a driver with no heading was taken to be on the first pass, facing into the closure, and got `closed`.

Such a driver now stays on a route that begins by turning round. `segmentsPassed` leaves one more segment in before a U-turn, so that a route
which turns round later is not taken for one. On Malta with 2% of the ways closed, 16 of 92,000 calls on fresh ways out get `closed`, for 87.
The cost falls on a driver with no heading whose route began in a dead end, facing in, before that closed. That driver now turns at its end.
The tests are `Placing.NavigateLeavesADriverWithNoHeadingOnTheWayOutOfADeadEnd` and `NavigateTurnsBackADriverWithNoHeadingWhoIsToTurnRoundInAClosure`.

**What is left.** A way out may be a loop that comes back to within 3 m of its first segment. There a driver with no heading still gets `closed` once,
and `best` is a right way out. A driver who has just entered that loop sends the very same call, and must be turned back. So no rule suits both, and the
safe answer stays. `Placing.NavigateLeavesADriverWithNoHeadingOnAWayOutThatPassesItsStart` has the expected failure.
