# Navigate missed a closure just after a stop that the caller had dropped

Status: fixed. Found by a tester (a model).

**Seen.** A route left its stop at a T-junction by the side street, which was then closed. With the stop dropped from `stops`, `current` had no problem and a time through the closed street.

**Cause.** A leg that starts at offset 0 of a segment makes no turn onto it, so only the check of the way on from a stop can see that segment. That check placed the stop's point, and so ran only for stops that the call listed.

**Fix.** `allows_leaving` needs no point. It asks whether open turns and turning round lead from where one leg ends to where the next starts, and runs between all legs that are ahead. A car at offset 0 of a closed road has not yet entered it.

**Test.** `Progress.AClosedRoadAheadShowsWhetherItsStopIsKeptOrDropped`, on random towns.

**Cost.** None. It spares placing each stop a second time. It applies from version 7 of the rule on.
