# Strays at a trace's end left a wrong fare with a high confidence

Status: partly fixed. Found by the benchmark of faults.

**Seen.** With three near strays at a trace's start, or two at an end of sparse fixes, only about a third of the fares with a confidence of 0.8 were right.

**Cause.** Strays that were taken for true look like a car that stood and then drove briskly. Strays that were left out lowered the confidence only by their distance from the path, though they hide whatever the car drove meanwhile.

**Fix.** From version 7 of the rule on, `match/ends.h` lowers the confidence in both cases. No length changes.

The first column counts the fares that are wrong and have a confidence of 0.8, among 2,478 traces with two strays at either end or three at the start. They are Porto's real trips, and simulated ones with a fix every 15 or 30 s (`kestrel_bench traces --seed 77 --with-faults`, with the third fault added). The others are of simulated trips with a fix every 30 s and no such fault.

| Rule | Wrong and sure | Sure, of 1,000 | Needless gaps |
|---|---|---|---|
| None | 48 | 466 | 6.8% |
| A `disputed` gap for a leap from a stand at an end, as fast as the trip's ninth decile | 27 | 439 | 12.2% |
| The same, if it is a fifth faster than that | 31 | 453 | 9.2% |
| The same, if it is the trip's fastest | 35 | 459 | 8.2% |
| **The first with no gap, and doubt for the time of strays that are left out** | 23 | 438 | 6.8% |

**What is left.** The rest were not read one by one. Strays that happen to lie where the car came later look exactly like a car that waited there.

**Test.** `Fare.IsNotSureOfStraysAtTheStartThatPassForAStandAndABriskDrive`.

**Cost.** With a fix every 30 s, 6% fewer trips have a confidence of 0.8. With one every 15 s, that is under 1%.
