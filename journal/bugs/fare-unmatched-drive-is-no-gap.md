# A drive off the map and back was no gap

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** A cab drove 1.5 km into an unmapped estate and left by the same gate. Of 6,020 m, 2,900 were billed, with no gap and a confidence of 1.

**Cause.** A step was judged by its matched length, and not by the fixes that were left out in it.

**Fix.** A step is `off_road` if two of those lie over 100 m from its path, or one that a car could have reached. Their distance and their share of the trace lower the confidence. The drive itself is still not billed.
Counting the distance of a lone fix too was tried first. It took the confidence from a tenth of simulated trips, nearly all of them fair.

**Tests.** `Fare.ListsADriveOffTheMapAndBackByTheSameGate`.

**Cost.** An outlier that a car could have reached is now a gap.
