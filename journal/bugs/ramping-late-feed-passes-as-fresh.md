# A late feed that ramps up in a new place passes as fresh

Status: fixed if the feed has over a quarter of the drivers at its start, and open otherwise. Found by a tester (a model), in a fix that was not yet released.

**Seen.** A new place had four prompt phones, and a feed that was 640 s late, with 3 drivers at first and 43 from second 100. Answers were unmarked for over eleven minutes. 0.11.0 marked them from second 170.

**Cause.** A [late crowd](../late-crowds.md) was traced back only through slots of which it had over half. So it seemed to have joined a living feed, and was left out as an upload.

**Fix.** It is traced back through slots of which it has over a quarter.

**Test.** `LateCrowds.ThatGrowFromAFewAreMarkedOnceThePromptPhonesAreUnderAQuarter` failed on all its seeds without the fix.

**What stays.** This moves a limit, and is no invariant. A feed that begins smaller still cannot be told from a few slow clocks and a later upload, and gets the ten minutes of any sender that joins a living feed. No test shows that.
