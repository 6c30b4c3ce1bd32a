# A driver in front of a bollard drove through it

Status: fixed.

A point within 6 m of a junction got every arm of it, whether or not a turn led there. So a driver passed bollards, turn
restrictions, timed bans and closed roads of under 6 m.

A source now keeps only the arms that allowed turns lead to from its road, under the snapshot's barriers. A turn onto a
copy does not give the original, so restrictions via ways hold too. Pickups are still met from any side. On Porto and
Malta, 7 of 9 drivers 4 m before a barrier got behind it in under 5 s, and now none does.

The first rule kept a car strictly to the road that had won. Moving a source by 3 m then changed 0.11% to 0.13% of times
by over 30 s, against the limit of 0.1% in `GpsNoise`. So a car may also be on any road that could have led it onto a
short link, and one with no heading on any way in that is at most 2 m further off and not behind a barrier.

Cost: a GPS error near a ban matters more. `GpsNoise` now has 0.03% to 0.05% for Porto's sources, and 0.08% to 0.095% for
Malta's. Another sample of Malta's, with no headings, had 0.13% where version 2 had 0.04%.

Found by a tester (a model) while trying to break that fix: a source exactly on a barrier's node had both sides, since
their roads tie. It now has one road, and with a heading that is the one before the barrier. And a source with no heading
within 2 m of a junction took any turn that another way in allows. It now gains no turn that its own road lacks, except
[a hairpin](exact-hairpin-ban-without-heading.md). With both, `GpsNoise` has 0.088% for Porto's sources with no heading
and 0.072% for Malta's.

Tests: `Placing.ABollardStopsDriversAndWaypointsButNoRider`, `Placing.ADriverExactlyAtABollardIsOnOneSideOfIt`,
`Placing.ADriverAtTheStopLineObeysABanWhetherItIsFixedOrTimed`,
`Placing.ADriverWhoComesToAJunctionByAPrivateRoadOrALoopMayTakeAnyTurn` and `PlacingOnAViaWay.TheBanHoldsAtTheJunctionsAtBothItsEnds`.
