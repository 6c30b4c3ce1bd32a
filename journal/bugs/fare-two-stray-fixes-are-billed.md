# Two stray fixes in a row were billed

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** Two fixes that were 2 km off, at 480 km/h, added 3.6 km to 49 of 131 real trips.

**Cause.** Only lone spikes were taken out, and a jump was billed at any speed.

**Fix.** `match/leaps.cc` leaves out up to six fixes, or a minute of them, that the trace leaps out to and back from. At an end it leaves out two, or 20 s. A leap is faster than cars, and four times the trace's longer steps.

| Tried first | Why it failed |
|---|---|
| Speed alone | With times in whole minutes, 33 of 120 trips in Monaco got worse |
| Three fixes at an end | It cut two trips of Porto whose clocks seem to skip |
| Any short run between two leaps | It took five true fixes between two strays |

**Still open.** Nearer strays, and longer runs of them, are billed. Two that are 1 km off grew 27 of 150 trips of Porto, down from 108, each with a gap. As the first two they grew 45, down from 68, five with no gap.

**Tests.** `Fare.LeavesOutSeveralStraysWithTimesOrWithout` and `LeavesOutTwoStraysAtEitherEnd`. `LeavesOutTwoNearStrays` is an expected failure.

**Cost.** A true end of two fixes is `left_out` if the clock skips before it.

**Settled.** [The search](../explaining-traces.md) now weighs strays itself, and `leaps.cc` is gone. `LeavesOutTwoNearStrays` passes, and `PhoneFaults` covers the kind.
