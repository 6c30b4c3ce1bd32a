# A made-up hint won a match

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A driver 758 s away got 4 s.

**Cause.** A hint's checksum has no key, and its positions were not compared with the point.

**Fix.** Its roads must be as near as it says, within 25 m, and that within the radius. Otherwise the point is searched for. A node that lacks a far point's roads takes only a hint that it has got from a replica, which it marks with a random text of its own process.

**Tests.** `OneHint.PutsItsPointOnAFarRoadOnlyIfThisProcessVouchesForIt`. `RandomHints` demanded that made-up hints move points far, and now that they hide no distance.

**Cost.** A hint's roads are read, so it saves less than it did. A call with hints then cost 1.8 times one without, until [hints got a seal](../sealed-hints.md).
