# `Navigate` called an open route closed

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** It did so 10 and 25 m past a stop at which the route turns round, in Porto.

**Cause.** The step across the stop equalled a spare turn that was not in use, which reads as a detour that has ended.

**Fix.** For a driver at that junction, such a step counts as a stop that has been made.

**Tests.** `Navigate.TakesASpareTurnAtTheDriverForAStopThatWasMade`.

**Cost.** None was seen.
