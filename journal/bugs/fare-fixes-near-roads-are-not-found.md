# A fare near roads was `not_found`

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** Three fixes a minute apart lay within 50 m of streets.

**Cause.** Two were taken for strays, which get no mark. The same cut the last minute off other fares.

**Fix.** After a silence, a stray keeps its mark within 100 m, and half its step, of its road. If no two fixes fit, the trace is followed again with an accuracy of 50 m. An end's distance from its road lowers the confidence.

**Tests.** `Fare.ReachesASparseLastFixThatIsNearItsRoad` and `IsFoundThoughEveryFixIsOnlyNearTheRoad`.

**Cost.** A trace near no road is followed twice.
