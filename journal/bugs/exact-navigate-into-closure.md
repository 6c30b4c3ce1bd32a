# Navigate told a driver at the mouth of a closed road to carry on

Status: fixed.

A driver 10 m onto a closed bridge got no problem and a time over the whole bridge. `NavigateJob::measure` checked only
the turns after the driver's segment.

The route is now `closed` if the driver's segment is shut in, the best route does not use it, and placing would turn the
driver round or move them back. A driver deep in a closure who is leaving by the nearest way is left alone.

The first fix did not look at the best route. On Porto and Malta with 1% of the roads closed, it told 153 of 82,000
drivers who were on a fresh way out to change it, often for the same route. Now 38 are told so. Their best
route leaves by another way, since placing takes them back to a junction.

Test: `Placing.NavigateTurnsBackADriverAtTheMouthOfAClosureButNotOneDeepInIt`.
