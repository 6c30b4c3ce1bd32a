# Across a region's border, a vendor dated dead probes' speeds

Status: fixed. Found by a tester (a model) who tried to break the fix of feed-vendor-dates-dead-probes.

**Seen.** A place lay in two regions, and a vendor had roads in one. The other's street kept its dead probes' 100 s, unmarked and with the vendor's age.

**Cause.** A region drops its old probes only where it has a vendor's roads itself, but any one seal let the vendor date the square for all regions.

**Fix.** `VendorCover` lets a vendor date a square only if each region that has had a feed there lists it among its vendors' squares. No format changes.

**Tests.** `VendorAgesAtABorder.*`.

**Cost.** False marks while a feed was dead, until [regions were told of each other's vendors](feed-vendor-stops-at-region-border.md).
