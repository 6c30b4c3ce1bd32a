# A sample's error hid a lost feed

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A fifth of large towns stayed fresh with 78% of their feed lost.

**Cause.** The quorum was estimated to 18%, with the same error for as long as the ids lasted.

**Fix.** Ticks are counted exactly, and must bear the sample out. Only twice the quorum needs no tick.

**Tests.** `PlacesTest.TheErrorOfASampleHidesNoLossOfOverThreeQuarters`.

**Cost.** See [like with like](../like-with-like.md).
