# A vendor's age was put on dead probes' speeds

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Ten minutes after the last probe the age fell to 10 s, but the time was 168 s, against the vendor's 648 s.

**Cause.** Old evidence only then began to fade, and the zones kept it as a factor for half an hour.

**Fix.** At nine minutes the owner leaves the place to the vendor. Its old evidence goes, what comes later fades by the clock, and its zones take no factor from their patches.

**Tests.** `VendorAges.APlaceThatAVendorDatesOwesNothingToItsDeadProbes`, `AgesOnSeeds.*`.

**Cost.** Where a vendor dates a place, its few probes inform only their own zone.
