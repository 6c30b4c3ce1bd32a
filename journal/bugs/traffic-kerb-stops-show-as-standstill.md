# Cars at a kerb or in a car park made a standstill

Status: partly fixed, and the rest is shown to be impossible. What is left has no test, as such scenes are now [judged by real trips](../real-trips.md).
Found by a tester (a model) while testing 0.5.0.

**How it showed.** Five or ten cars that pulled in added 340 to 1,016 s to a free road, for up to 110 s, and without end
in a car park that nobody passed.

**Cause.** Each new car counted as traffic until two others had passed that very car. Its distance from the road was not
known to the estimator.

**Fix.** Cars that only stand make no jam until two have stood for 100 s, and one early passer starts that wait anew. A
car over 24 m and four claimed errors from its road does not count.

**Test.** `PlainJams.CarsAtAKerbThatOthersPassCostNothing`, `PlainJams.CarsInACarParkBesideTheRoadCostNothing`.
`Queues.ARankThatOthersHavePassedIsNoJamForTheNextOwner` and `Speeds.ParkedCarsAndKerbStopsAreNoJam` have their oldest
forms again, and pass.

**Impossible.** Cars that drive in and stand in line, with no probe passing for 100 s, give the very fixes of a blocked road,
which must show within 120 s. `Twins.ALineThatNoProbePassesIsABlockedRoadAndNotAKerb` builds both worlds.
The jam is the safer answer: it costs a detour, where a missed one strands a driver, and two passers end it. A line of six where no probe has lately passed shows after 30 s,
and on motorways there is no wait. `PlainJams.CarsAtAKerbThatNobodyPassesCostNothing` and the old
`Takeover.ARankIsNoJamThoughItsCarsAreAllNewToTheOwner`, whose 33 cars do just that, are expected to fail.

**Verdict.** What is left is proved impossible from fixes alone, by the two worlds above.
