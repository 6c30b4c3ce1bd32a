# Navigate gave hundreds of metres left to a driver who was just past the destination

Status: fixed as far as a call tells. Found by a tester (a model) while driving routes on beyond their ends.

**How it showed.** A driver 10 or 25 m past the destination had 55 to 345 m left, or was `off_route` after a sharp corner.

**Cause.** Such a driver was matched to the route's end, up to 35 m behind. An earlier part of the route that was nearer than that won, however
well the driver fitted the road beyond the end.

**Fix.** A driver with a heading has arrived on any road up to 35 m beyond the end, by turns other than U-turns. It must fit 10 m better than every
place that has more of the route ahead. On Monaco and Malta, 14,194 drivers sent their whole route from 10 or 25 m past its end. Of those who had
turned by at most 80 degrees, 73 have over 40 m left, for 211.

**What is left.** With no heading, or where the road beyond the end lies on an earlier part of the route, the earlier part wins. A driver who is
still on that part can send the very same call, and to say that this one has arrived [would hide a closure](exact-navigate-arrives-too-soon.md). A caller
that leaves out `segmentsPassed` seldom has the earlier part: 2 of those 73 remain.

**Attempt.** Without asking for a heading, 592 drivers with none had over 40 m left, for 983. But 42 of 12,348 noisy fixes from before the
destination counted as arrived, for 35. That is the worse error, so it was not kept.

**Test.** `Placing.NavigateTakesADriverJustPastTheDestinationForArrivedBesideAnEarlierPartOfTheRoute`.
`Trails.NavigateTakesADriverJustPastTheDestinationForArrivedWithNoTrail` is an expected failure.

**Cost.** With GPS errors of 3 to 10 m, 4 of 12,408 fixes with a heading from within 60 m of the destination count as arrived too soon, for 3.
Snapshots of 0.5.0 and before keep their answer. No format changes.

**Since 0.9.0.** A driver with no heading has arrived too, if the road beyond the end fits 18 m better than every earlier part. On Porto, with
the whole route sent, 61 of 4,625 drivers 10 or 25 m past the end have over 40 m left, for 71. Of 69,503 noisy fixes from 60 to 600 m before the end, 5 count as
arrived, as before. The test passes. Where an earlier part is nearer than that, a GPS error on it gives the same call, and the safe answer stays.
A [trail](../trails.md) tells the two apart: `Trails.NavigateTellsArrivingFromAnEarlierPartBesideItByTheTrail`.

A fix that states its accuracy needs a margin of only twice that, and at least 6 m. This follows from a normal error, and was not measured:
`Placing.NavigateTellsArrivingFromAnEarlierPartBesideItByTheAccuracy`. What is left cannot be mended, as two drivers who need opposite answers send the same call.
The test of the trail has such a pair: their fixes are under 1 m apart, with the same route and accuracy, and one has 450 m left.
