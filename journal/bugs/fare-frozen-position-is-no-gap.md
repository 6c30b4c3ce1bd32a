# The way from a frozen position was no gap

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** A phone repeated its last place for two minutes, and then leapt. 168 of 182 real trips listed no gap, and 12 were over 400 m shorter than with a silent phone.

**Cause.** Each repeat got a mark, so the step seemed to take 15 s.

**Fix.** A step that is too long for a standing start is timed from the first fix at its place. If no car could make it, the repeats are not followed. All of 179 trips list a gap, and six are that much shorter.
Dropping repeats of under 45 s too was tried first. It made a quarter of Monaco's trips worse where a phone renews its place every 20 s.

**Tests.** `Fare.CountsAndListsTheWayFromAFrozenPlace` and `HasNoGapWhereAStandingCarRepeatsItsPlace`.

**Cost.** It [cut the fares of phones that freeze often](bill-stale-places-cut-fares.md), which is fixed.

**Later.** A tester (a model) saw a phone that froze for three minutes lose 710 m with no gap. With such a freeze, 3 of 890 trips of Porto lost over 200 m so.
In one, the step was too long for a standing start only by road, which now counts: `Fare.ListsTheWayFromAFrozenPlaceThatIsLongOnlyByRoad`. That adds a gap to 6 of 8,989 real trips.
The other two came back to within 270 m of the frozen place, and a car that stood there sends the same fixes.

**Settled.** A car that comes back [cannot be told from one that waits](../explaining-traces.md#what-cannot-be-told-apart), so two minutes of one place are listed as `same_place`. `Fare.ListsOnlyMinutesOfOnePlaceInWhichTheCarMayHaveBeenAway` replaces the test that expected no gap.
