# A late feed's speeds were given a vendor's age

Status: fixed. Found by a tester (a model) who tried to break the fix of feed-vendor-dates-dead-probes.

**Seen.** A feed was steadily 11 minutes late, and a live vendor said 648 s. Answers sank to 468 s, unmarked and 20 s old.

**Cause.** A zone was wiped once, when it was left to the vendor. Passages that came later counted, however old.

**Fix.** Such a zone takes no passage that is over nine minutes old. The week still learns from it.

**Test.** `VendorAges.APlaceThatAVendorDatesOwesNothingToALateFeed`.

**Cost.** Under a vendor, a feed that is nine to ten minutes late still dates its place, but no longer sets its speeds.
