# A near driver gave a time to one who was cut off

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A car that has no route alone got 683 s beside a car that was a minute away, with no sign in the reply.

**Cause.** Unless all pairs took the later slot, a pair whose point that slot moved kept the first.

**Fix.** That rule is gone. See [A pair has its own slot](../pairs-own-slot.md).

**Tests.** `Pairs.HaveTheirOwnSlotAndPlacesInAnyCall`.
