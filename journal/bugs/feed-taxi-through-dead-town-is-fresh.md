# A taxi's trip through a town with a dead feed stayed fresh

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Cars' answers were degraded, and taxis' with the same speeds were 10 s old for good.

**Cause.** A merged place kept the usual drivers of its newer side, so a town of 90 cars counted as one of 5 taxis.

**Fix.** It has those of the busier side.

**Tests.** `Borrowing.APlaceIsAsBusyAsItsBusierSide`.

**Cost.** None.
