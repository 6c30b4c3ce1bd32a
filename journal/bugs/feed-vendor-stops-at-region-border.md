# A vendor did not take over a place that another region shares

Status: fixed. It was what was left of refix-vendor-across-region-border, which a tester (a model) found.

**Seen.** A place lay in or near two regions, its feed was dead, and a live vendor had roads there in only one. Its answers were degraded, also on the vendor's own street, and the other region's last jam stayed.

**Cause.** Only the regions that a file touches get it, and each found the vendor's squares from its own segments.

**Fix.** A seal request names the region's places in which any of the last seals has a vendor. Old probes give way there too, and the seal lists those squares for `VendorCover`. A switch of maps hands them on.
Giving the neighbours the file would have made their owners read other regions' segments, which waits for a fetch on a map in parts.

A region that stopped sealing before its probes were old enough to give way now keeps the place, as a lender already did.

**Tests.** `VendorAgesInACluster.ReachEveryRegionOfAPlace`, `VendorAgesAtABorder.*` and `Borrowing.ARegionHasNotYieldedWhereItBorrowsDeadProbes`.

**Cost.** One new field in requests and one in seals, of about a byte for each such place. Older owners list none, and so keep their places. A neighbour yields one snapshot after the vendor's own region.
