# Navigate told a driver at the mouth of a closed road to carry on

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A driver 10 m onto a closed bridge got no problem and a time over the whole bridge. `NavigateJob::measure` checked only
the turns after the driver's segment.

The route is now `closed` if the driver's segment is shut in, the best route does not use it, and placing would turn the
driver round or move them back. A driver deep in a closure who is leaving by the nearest way is left alone.

The first fix did not look at the best route. On Porto and Malta with 1% of the roads closed, it told 153 of 82,000
drivers who were on a fresh way out to change it, often for the same route. The second still told 38.

A tester (a model) traced those, while driving fresh routes on a cluster with 2% of the ways closed. They had two causes.

- A way out is planned by turns at junctions, while placing may turn a car round anywhere. So it could disagree with a
  way out that it had given a segment earlier. The route now stands if placing sends a car on from an earlier segment of
  it, and all turns since are allowed. `segmentsPassed` leaves that segment in for the next call.
- A driver at the end of a closed segment was not turned round if it had an open turn, even one that led nowhere. The
  route then went deeper into the closure. That end is now kept only if the way out ends there.

On Monaco, Malta and Porto, 44 of 5,750 calls on a way out got `closed` before, and none of 5,669 after.

Tests: `Placing.NavigateTurnsBack*`, `Placing.NavigateLeavesADriverOnTheWayOutThatItGave` and
`Placing.ADriverInAClosureTurnsRoundAtASideRoadThatLeadsNowhere`.
