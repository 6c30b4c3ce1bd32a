# A road with new tags got a wrong week

Status: fixed. Found by a tester (a model).

**Seen.** A rush of 600 s became 1,029 s with a lower `maxspeed`, and 276 s with another class. It was so in 0.9.0 too.

**Cause.** A pace is a multiple of free flow, and was copied as it was. Hours were copied only within one flow.

**Fix.** The pace is scaled by the two free flows. A flow's hours are blended from those of the flows that its roads come from.

**Test.** `CarriedWeek.ARoadWithANewLimitOrClassKeepsItsTimes`.

**Cost.** A road whose limit has really fallen keeps its old speeds until probes teach it otherwise. One that joins a busy flow mostly takes that flow's rhythm.
