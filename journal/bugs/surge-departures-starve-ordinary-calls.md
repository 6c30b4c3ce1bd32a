# A few departures failed the ordinary calls of a node of the advised size

Status: fixed. Found by a tester (a model).

**Seen.** A node held 6 M segments in 2,457 MiB, and was 45% busy. Within 5 s of 150 departures a second, the kernel dropped the map's pages. Then 2% to 5% of the matching calls for now failed, and up to 30% of the trips.

**Cause.** Slots were offered the labels' memory and a third of the pages, and took that at once. The labels went one or two stagings later, and the pages were in use.

**Fix.** A part is charged to [one budget](../charged-before-taken.md) before it is made, and waits until labels have really gone. All held pages count. Departures that do not fit get `resource_exhausted`, which here is up to a fifth of their trips.

**Test.** `Engine.MakesNoSlotUntilLabelsHaveLeftItRoom` and `MeasuredMemory.AMetricGetsTheLabelsMemoryOnlyOnceTheyHaveGone`.
