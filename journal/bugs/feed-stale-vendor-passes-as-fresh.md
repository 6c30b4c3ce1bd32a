# A stuck vendor's speeds had a live vendor's age

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** The answer had 144 s from an hour ago, and named the vendor who said 648 s.

**Cause.** The file that was set last gave the speeds, and the one that was measured last gave the age.

**Fix.** `VendorLayer` settles both. The newest file has a road, and the oldest that is used dates a place.

**Tests.** `VendorAges.TheNewestFileHasARoadAndTheOldestThatIsUsedDatesAPlace`.

**Cost.** None.
