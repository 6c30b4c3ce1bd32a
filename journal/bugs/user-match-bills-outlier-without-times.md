# One stray fix was billed in a trace with no times

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A trip of 3 km became 3.6 to 9.8 km.

**Cause.** Each step's time was made up from its length, so any spike could be driven.

**Fix.** Before times are made up, a fix is dropped if it lies further from both neighbours than 100 m, twice their distance, and three times the steps beside them.

**Tests.** `StrayFix.AddsNoLengthWithoutTimes`. The first test, on a drawn town with a banned turn, passed without the fix and was replaced.

**Cost.** A true drive out and back that only one untimed fix shows is dropped too.
