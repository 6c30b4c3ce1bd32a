# A fleet that moves to other roads of a square skews them all

Status: fixed in 0.11.0, by [a table of plain sums](../week-table.md). The tests below now pass, and `WeekScenes` covers the kind. Found by a developer (a model) in a unit test.

**Seen.** A week of probes has one road at 5 times free flow. For four weeks only another road of that flow is driven, at free flow outside its rush. It is then forecast at 0.6 times.
On a cluster, a tester (a model) saw a road at 4 times become 3.24 in the hours at which five free ones were first heard.

**Cause.** A flow's hours are read as multiples of its roads' mean. The hours forget a road within weeks, while its passages stay in that mean.

**Tried.** [Keeping the two sides apart](week-live-probes-take-vendors-pace.md) mends it for vendors, but probes have no sides. Adding each lesson as an import failed there.
Ageing the passages was rejected unbuilt: a repeated import takes a road with too few for a new one, and would count twice. Storing hours as multiples needs a new format, and was not tried.

Commit adbcc9bb had each lesson record the pace that all the flow's roads would have had, by how the driven ones compared with their own means, and scaled the hours as the flow's mean moved.
That gave 1.02 times after four weeks, and left the real cabs' median error at 13.44%. It was undone, as it [erased rush hours](anew-rush-on-more-roads-is-erased.md) and [rescaled a damaged week's hours](anew-lost-roads-rescale-kept-hours.md).

**Tests.** Expected failures in `MixedWeek.ARoadThatIsNoLongerDrivenSkewsNoOther`, `AFileWhoseFleetDrivesASlowRoadByNightAndAFastOneByDaySkewsNeither` and `TheFirstLessonsOnAFreeRoadSpeedUpNoOther`.
