# Navigate started `best` on another road than the driver's

Status: fixed. Found by a tester (a model) while driving exactly along routes that had just been given.

**How it showed.** On Comino, 3 of 18 calls failed with `not_found`, as the driver was placed on a ferry line 300 m away. In Monaco, a
driver in a tunnel with 9.5 s left got a `best` of 83 s, from the street above. After the fix, none of the 336 calls of that script does so.

**Cause.** `best` placed the driver afresh, by a rule that shuns tunnels and islands, though the driver had been found on the route.

**Fix.** If the rule puts the driver on no road of the route, and on none that fits the position and heading better than the route does,
`best` starts on the route. Closures then move that start as any other. A GPS error that fits the street above better still puts `best`
there, since the driver may really be there.

**A `best` that is slower than `current` is not this bug.** With GPS errors of 4 m on Monaco, Malta and Porto, it was over 120 s slower in 285 of 120,352 calls.
In 281 it began on another road that fitted the fix better than the route did. In the rest it was what `Route` gives: on the quay for a driver who may be on the ferry,
or round the block for one just past the destination. None had `changeRoute`. The manual promises just that, and a driver who has really turned off sends the same call.

**Test.** `Placing.NavigateStartsTheBestRouteInTheTunnelThatFitsTheDriverBest`, which failed without the fix.

**Cost.** At such places `best` differs from a Route from the same point.
