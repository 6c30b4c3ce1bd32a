# Across a region's border, a vendor dated dead probes' speeds

Status: the silently stale answer is fixed, and is now degraded. The rest is feed-vendor-stops-at-region-border. Found by a tester (a model) who tried to break the fix of feed-vendor-dates-dead-probes.

**Seen.** A place lay in two regions, and a vendor had roads in one. The other's street kept its dead probes' 100 s, unmarked and with the vendor's age.

**Cause.** A region drops its old probes only where it has a vendor's roads itself, but any one seal let the vendor date the square for all regions.

**Fix.** `VendorCover` lets a vendor date a square only if each region that has had a feed there lists it among its vendors' squares. No format changes.

**Tests.** `VendorAgesAtABorder.*`.

**Cost.** False marks while a feed is dead. A region has a time for each square that it is near, up to about 1 km away, even with no road in it. So even a vendor that has every road no longer dates such a square. How many those are was not measured.
