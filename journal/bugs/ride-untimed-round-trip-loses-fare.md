# A sparse round trip with no times lost most of its fare

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** A trip of 4,783 m was billed 326 m. Of 2,572 simulated errands with a fix for each km, 698 were over 1 km off, and 113 had been.

**Cause.** [A parked car's strays](end-parked-car-is-billed-strays.md) were left out of its pace. With no times, every step over 700 m passed for one.

**Fix.** With no times, that holds only if every step is GPS error or a leap from the first place or back to it.

**Test.** `Fare.ButKeepsASparseRoundTripWithNoTimes`.

**Cost.** With no times, scattered strays are billed again. A round trip with fixes only at its two ends still looks like strays.

**Settled.** With fixes only at its two ends, it [cannot be told from strays](../explaining-traces.md#what-cannot-be-told-apart). Nothing is billed, and a gap is listed.
