# A vendor does not take over a place that another region shares

Status: open. It is what is left of refix-vendor-across-region-border, which a tester (a model) found.

**Seen.** A place lies in or near two regions, its feed is dead, and a live vendor has roads there in only one. Its answers are degraded, also on the vendor's own street, and the other region's last jam stays.

**Cause.** Only the regions that a file touches get it, and each finds the vendor's squares from its own segments.

**Considered, not tried.** Giving the neighbours the file makes their owners read other regions' segments, which waits for a fetch on a map in parts. Better, a seal request could carry the other seals' vendor squares, and the seal could list those that it has left to them, for `VendorCover`. That takes two new fields.

**Test.** `VendorAgesInACluster.ReachEveryRegionOfAPlace`, an expected failure.
