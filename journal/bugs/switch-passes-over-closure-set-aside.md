# A closure that fast clocks had set aside did not stop a switch that loses its road

Status: fixed in 0.11.1. Found by a tester (a model).

**Seen.** A dated closure was kept aside while the clocks were ahead. A switch to a map without its road was not refused, so a road that was drawn anew would be open once the closure held again.

**Cause.** The guard looked only at the overrides that hold or are to come.

**Fix.** It also looks at those that are kept aside and have not had their time by the cluster's time. One that has had it stops no switch, though it is kept for a day more.

**Test.** `CalendarSteps.LetNoSwitchReopenAClosureThatTheyHaveSetAside`.
