# A vendor's file that had only taxis' own lanes in a place did not date it

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** With no probes, and a fresh file whose only road in a place had a taxi lane or was for taxis alone, taxis' routes there were degraded. 0.9.0 answers them as fresh.

**Cause.** A vendor dated a place for taxis [only if both their seal and the cars' had its speeds there](core2-vendor-dates-borrowed-dead-speeds.md). A lane is only in the cars', and a road for taxis only in theirs.

**Fix.** Taxis' regions [yield](feed-vendor-stops-at-region-border.md) to the cars' vendors too. And a square waits for the cars' seal only if one of the vendor's roads in it is borrowed.
Where cars keep dead probes' speeds, it is still degraded, as taxis use those.

**Tests.** `Borrowing.TheCarsVendorDatesTaxis*` and `AVendorOfRoadsForTaxisAlone*`.

**Cost.** A borrower looks up each road of a new file among those that it borrows.
