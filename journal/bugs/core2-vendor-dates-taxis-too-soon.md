# Taxis had a vendor's age one snapshot before its speeds

Status: fixed. Found by a tester (a model).

**Seen.** In a vendor's first snapshot, taxis and motorbikes were unmarked and named the vendor, but took 152 s, at free flow, where it said 648 s.

**Cause.** Their own seal listed the file at once, while its speeds came from the cars' seal before.

**Fix.** That of [core2-vendor-dates-borrowed-dead-speeds](core2-vendor-dates-borrowed-dead-speeds.md). The seal also lists its lenders' files, so a place keeps the age of a replaced file for as long as it has its speeds.

**Test.** `Borrowing.AVendorsAgeComesNoSoonerThanItsSpeeds`.

**Cost.** A vendor's age reaches taxis and motorbikes one snapshot after cars. Their seals list a vendor's squares twice.
