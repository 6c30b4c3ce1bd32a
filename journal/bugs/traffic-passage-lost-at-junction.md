# A fix on a junction could lose the passage before it

Status: fixed. Found by `Evaluation.SkipsIdleYears`, whose trips came out 17.8% too short once pieces were packed.

**Cause.** The matcher keeps a guess on each side of the junction. If one leg ended at the first and the next began at the
second, the trip meter took that for another road, and dropped the passage. Packing only tipped the tie: it makes a
direction due east or north 0.05% short, so going straight on costs 0.001.

**Fix.** A moving car's leg is joined to the last one's end, if that is on the piece before and within two GPS errors.
The test's trips are then 5.3% short, as a lone car's pace is drawn towards free flow. Before packing they were 4.8% short,
with one passage measured as 96 m for 100.

**Tried too.** Exact directions, by a scale of 32,752. The trips were 6.2% short, and
`PlainJams.AKerbLaneWhoseCarsSoonLeaveLeavesItsRoadFree` and `Devices.SlowTrafficTakesItsTimeThoughPlacesAreRoundedOrVague`
failed, so those two depend on rounding. It was left out.

**Tests.** `TripMeterTest`.
