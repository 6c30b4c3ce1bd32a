# Two vehicles that got by erased a standstill for good

Status: partly fixed, and the rest is shown to be impossible. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Twenty standing cars were free flow for ever after two vehicles had passed on the shoulder.

**Cause.** A spell's overtakers never faded.

**Fix.** They are forgotten if the car has not moved since, and nobody has passed for 60 s plus four of their gaps. Off
the motorways that takes at most four overtakers, and eight cars in line that had stood for 100 s before the first.

A shorter line stayed lost even as later cars drew up behind it: it was free flow for good in 8 of 16 replays, and under half of its
delay in 4 more. Now any number of overtakers is forgotten in that way, once two later cars have stood behind for 100 s and nobody
has passed them. All 16 show.

**Tests.** `PlainJams.AStandstillIsBackSoonAfterAFewVehiclesGetBy`, `PlainJams.AShortLineIsBackOnceOthersDrawUpBehindIt`, and
`PlainJams.ALongLineAtAKerbStaysNoJamWhenItsPassersPause` for the other side.

**Impossible.** A short line in town that two cars have passed, and that no other probe comes near, gives the same fixes as cars at a
kerb. `Twins.AShortLineThatTwoProbesPassedIsAKerbAndNotABlockedRoad` builds both worlds. Free flow is the safer answer: it sends in
the probes that bring a real jam back, while a false jam keeps away those that would disprove it.
`PlainJams.AShortLineInTownIsBackAfterTwoVehiclesGetBy` is expected to fail.

**Cost.** None showed in SUMO's scores.

**Verdict.** What is left is proved impossible from fixes alone, by the two worlds above.
