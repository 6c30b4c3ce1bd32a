# Two vehicles that got by erased a standstill for good

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Twenty standing cars were free flow for ever after two vehicles had passed on the shoulder.

**Cause.** A spell's overtakers never faded.

**Fix.** They are forgotten if the car has not moved since, and nobody has passed for 60 s plus four of their gaps. Off
the motorways that takes at most four overtakers, and eight cars in line that had stood for 100 s before the first.

**Test.** `PlainJams.AStandstillIsBackSoonAfterAFewVehiclesGetBy`, and
`PlainJams.ALongLineAtAKerbStaysNoJamWhenItsPassersPause` for the other side.

**Left.** A shorter line in town that two cars have passed gives the same fixes as cars at a kerb, and [resetting
those](../queues.md#wrong-guesses) raised false jams. `PlainJams.AShortLineInTownIsBackAfterTwoVehiclesGetBy` is
expected to fail.
