# A dead feed's last jam shut a vendor out

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** The place stayed degraded, with a jam of 569 s against the vendor's 144 s.

**Cause.** A starved place kept its jam without limit, and no vendor dates a place with an old jam.

**Fix.** A jam goes at nine minutes where a live vendor has speeds.

**Tests.** `VendorAges.AVendorEndsTheLastJamOfADeadFeed`.

**Cost.** None.
