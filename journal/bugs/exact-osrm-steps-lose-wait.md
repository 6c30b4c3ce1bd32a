# An OSRM route's steps left out the wait at its start

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Where a leg started at the very end of a segment, `legs_of` skipped that segment and kept only its turn cost, so the steps
lacked the measured wait. It now keeps the segment's whole time.

Test: `OsrmLeg.KeepsTheWaitAtTheJunctionWhereItStarts`.
