# With a trail, `Navigate` calls its own route `closed` after a stop

Status: fixed. Found by a tester (a model). It is a gap in [an earlier fix](lead-navigate-closed-after-stop.md).

**Seen.** On three routes on Malta, with no closure, a driver turned round at a stop in the middle of a street. Up to 66 m past it, 114 of 189 calls with a trail
said `closed`. The same fixes with no trail were answered rightly.

**Cause.** The step across the stop equals a spare turn that is not in use. That counts as a stop only for a driver who is near its junction or beyond it.
`furthest_reached` believes the trail's match, which stays on the way in for some fixes after the turn.

**Test.** `Navigate.KeepsTheRouteOfADriverWhoseTrailHasJustTurnedRoundAtAStop`, and [random drives](drives-navigate-times-way-to-made-stop.md).

**Tried.**

- To believe the trail only if no other place fits clearly better left 113 of 189 wrong. Both sides of the street fit alike.
- To judge such a driver by the bare place left none wrong, and `Navigate`'s tests passed. It was not kept: by reading, a driver who is still on the way into
  a detour that has ended would be taken to have turned round, and be told that the route is open. No test covers that driver.

**Fix.** A trail that is on the very segment after which the route turns round counts as having turned. That needs no guess: a trip that starts on that segment may make the turn too,
so the route is open for both drivers. If the turn is the tip of a needless spur, it is a stop for any driver who is near a later part.

**What cannot be mended.** A driver whom a GPS error puts only on earlier segments sends the call of one who is heading into a detour that has ended, and who must get `closed`.
