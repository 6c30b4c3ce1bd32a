# A fleet that moves to other roads of a square skews them all

Status: fixed. 0.9.0 has it. Found by a developer (a model) in a unit test, and not shown on a cluster.

**Seen.** A week of probes has one road at 5 times free flow. For four weeks only another road of that flow is driven, at free flow outside its rush. It is then forecast at 0.6 times.

**Cause.** A flow's hours are read as multiples of its roads' mean. The hours forget a road within weeks, while its passages stay in that mean.

**Fix.** A lesson now records the pace that all the flow's roads would have had, by how the driven ones compare with their own means. As new passages move the flow's mean towards slower or faster roads,
its hours move with it. The index keeps each flow's remainder of under a step, which rounding would lose. No reader changed. The road is forecast at 1.21 times after a day, 1.09 after a week and 1.02 after four.

[The real cabs' fares](../week.md#real-cabs) were asked for 24 to 30 hours ahead. Their median error stayed at 13.44%, and the bias went from −3.3% to −3.0%. With a tenth of the cabs, the error went from 13.79% to 13.74%.
Fares that leave now were not scored again.

**Tried.** [Keeping the two sides apart](week-live-probes-take-vendors-pace.md) mends it for vendors, but probes have no sides.
Ageing the passages was rejected unbuilt: a repeated import takes a road with too few for a new one, and would count twice. Trusting a road's own mean only from 16 passages, for 2, gained nothing.

**Tests.** `MixedWeek.ARoadThatIsNoLongerDrivenSkewsNoOther`, `AFileWhoseFleetDrivesASlowRoadByNightAndAFastOneByDaySkewsNeither`.

**Cost.** A lesson may rewrite all eight parts of the day, and reads all the region's roads, in an import too. The index has 36 more bytes a patch. None of that was measured at scale.
A week that is already skewed mends by a quarter each week.
