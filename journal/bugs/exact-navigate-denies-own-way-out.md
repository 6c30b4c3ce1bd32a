# Navigate called its own way out of a closure `off_route`

Status: fixed. Found by a tester (a model) while driving routes that start in a closure.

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
