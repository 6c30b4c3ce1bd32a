# A trip that starts within a restriction via ways could make its banned turn

Status: fixed, but for a start with no trail that another road leads to. Found by reading the design (a model), and then shown by a test.

**Seen.** A car that started on the via way made the turn, even where it could only have come from the way that the restriction starts on.

**Cause.** Only [copies of the via ways](../import.md#restrictions-via-ways) lacked the turn, and a trip started on the original.

**Fix.**

- On a road that has such a copy, a trail's path is matched, and followed over the map's turns. The trip starts on the copy that this ends on, unless that is shut in or leads nowhere.
  This is version 5 of placing, which starts at feature level 2. A hint keeps the copy, and hints of version 4 stay good, except with `curb`.
- A one-way original that no turn leads onto keeps only the turns of the copies that cars do get onto.

**What cannot be mended.** With no trail, a driver who came from a side road and one who came from the restricted way send the same point. The turn is lawful for the first, so it stays.
Obeying the ban in doubt was weighed again for 0.11.1, and not built. It would only move the error: in the town of `PlacingOnAViaWay`, the lawful driver would get 651 m for 202. `ADriverWithNoTrailWhoHasEnteredTheRestrictionIsBound` is an expected failure.

**What is left.** A waypoint on the via way frees the car, unless the route has `continueStraight`. The original of a restriction with hours has no timed ban.

**Tests.** `Restrictions.ViaWaysBindACarThatStartsOnThemAndCanHaveComeNoOtherWay`, `PlacingOnAViaWay.ATrailThatHasEnteredTheRestrictionBindsTheDriver` and `AHintKeepsWhatTheTrailSaidAcrossAnUpgrade`.
`PlacingOnAViaWay.AStopDoesNotLiftTheBan` is an expected failure.

**Cost.** Maps must be built again. A trail on such a road is matched twice, which was not timed. At first it [stranded drivers](drive-closure-strands-driver-on-via-way.md) whose only lawful way closed.

**Settled.** [Waypoints and timed bans keep the restriction](../trails-and-restrictions.md) now. `AStopDoesNotLiftTheBan` passes, and `PlacingAmongBans` covers the kind.
