# A map switch inflated a standstill on a cut road, under a late or batched feed

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** With a batch every 120 s, a trip took 747 s after the switch, unmarked, and about 490 s on either map alone. Free flow is 151 s.

**Cause.** Each part of the cut segment got its speed, and a starved place held them all. The whole delay was then found again on the part that had the cars.
[An earlier fix](hold-switch-doubles-jam-on-cut-road.md) had shared out only the cars' times.

**Fix and cost.** Those of [the standstill that shrank](tick-switch-shrinks-jam-of-stopped-feed.md).

**Test.** `CutJams.AStandstillInALateOrBatchedFeedCountsOnce`.
