# A town with no history was foreseen at free flow, unmarked

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** After a week was imported for Porto's centre, departures in towns 16 and 25 km away passed `refuseDegraded`.

**Cause.** History was judged for a whole region.

**Fix.** A stored week lists the squares in which it knows of a road. An answer from the week alone is degraded if one of its points has none within two squares.

**Tests.** `WeekTest.APlaceFarFromEveryRoadThatItKnowsHasNoHistory`.

**Cost.** About a byte in each manifest for each such square. A week of 0.9.0 is judged by region until it next learns. Places that a trip only passes are not judged.
