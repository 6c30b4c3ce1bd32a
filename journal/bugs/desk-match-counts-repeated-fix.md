# A fix that comes twice changes a fare

Status: fixed. Found by a tester (a model).

**Seen.** With the last fix sent twice, 5 of 600 real trips changed by over 2%, one from 13.3 km to 24.1 km.

**Cause.** A copy was taken for a coarse clock and given a later time, and one at the end counted as a second reading.

**Fix.** Copies are left out before anything else looks at the trace. One that directly follows its original gets that one's place in the reply.

**Test.** `Fare.IsTheSameWhicheverFixesAreSentTwice`, with exact, coarse and no times.

**Cost and wrong turns.** With times in whole minutes, a standing car's repeats no longer show how the minute was spent.
