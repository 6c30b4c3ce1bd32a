# A vendor in one dead town hid another

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A matrix through both had the vendor's age.

**Cause.** It cited the place with the oldest probes, which the vendor then dated.

**Fix.** Stale places are ranked by the age that they have in the end, whoever dates them.

**Tests.** `Engine.AVendorInTheStalestPlaceHidesNoOtherThatAMatrixPasses`, `AMatrixBetweenAVendorsPlacesIsAsOldAsTheOldestThatItPasses`.

**Cost.** None.
