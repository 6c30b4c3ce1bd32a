# Under closures, an isochrone holds roads that take much longer

Status: open. Found by a tester (a model).

**Seen.** With 5% of Porto's ways closed, `Matrix` gave over 240 s for 58 of 13,000 points in areas of 180 s. On 11 grids with a third of their roads closed, it gave up to 642 s. There, every such point was on a closed road, in an inbound area.

**Cause.** Not traced.

**Tried.** Nothing.

**Test.** An expected failure in `Isochrone.AnInboundOneHoldsNoRoadFromWhichAMatrixTakesMuchLonger`.
