# A vendor dated the dead probes' speeds that motorbikes had borrowed

Status: fixed. Found by a tester (a model) who tried to break the fix of refix-vendor-across-region-border.

**Seen.** A place lay in two of the cars' regions and one of the motorbikes'. Its feed died, and a vendor had roads on one side. Cars were degraded, but motorbikes got the dead probes' 100 s, unmarked and 10 s old.

**Cause.** A borrower's seal took on the times of its lenders' probes, but listed the vendors of its own region, whose speeds the cars' replace.

**Fix.** In `borrow_vendors`, a square that cars share stays a vendor's only if the borrowed seals have it as one, and none of them has kept its probes there. That includes a lender that stopped sealing before its probes were old enough to be dropped. No format changes.

**Tests.** `Borrowing.AVendorDoesNotDate*`.

**Cost.** False marks [at a border](feed-vendor-stops-at-region-border.md) and [on taxis' own roads](last-vendor-no-longer-dates-taxis.md), both since fixed.
