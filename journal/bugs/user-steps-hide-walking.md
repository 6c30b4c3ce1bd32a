# Steps told a courier to ride where the bicycle must be walked

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** 62 of 981 routes in Porto did.

**Cause.** Only a ferry's change of mode started a step.

**Fix.** Any change of mode does.

**Tests.** `Steps.ACyclistIsToldWhereToWalkAndWhereToRideAgain`.

**Cost.** None was seen.
