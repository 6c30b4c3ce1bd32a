# A vendor's jam that had cleared sped up the streets beside it

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A street with a limit of 50 was answered at 167 km/h.

**Cause.** A zone's pace is the ratio of what is driven to what was expected. It multiplied every road's pace, also where no delay was expected.

**Fix.** It takes a road no further than to free flow, or to its usual speed if that is faster.

**Tests.** `WeekTest.AnExpectedJamThatHasClearedSpeedsUpNoOtherRoad`.

**Cost.** With a week or a vendor, only a road's own probes can make it faster than both.
