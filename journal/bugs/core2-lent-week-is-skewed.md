# A road that motorbikes may not use skewed their week

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** Motorbikes' times on a trunk road were wrong beside a motorway of another pace, from which they are banned.

**Cause.** Hours are read as multiples of their flow's mean. A loan copied the cars' hours as they were, to a flow with other roads.

**Fix.** A loan rescales them, as a switch does.

**Test.** `JoinedWeek.ABorrowerOfOneRoadGetsNothingOfTheOthersPace`.

**Cost.** About ten more passes over a region's driven roads for each loan.
