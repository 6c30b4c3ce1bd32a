# A closure for bicycles changed a car's row

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A car got 683 s beside a bicycle, over a bridge that closes meanwhile, and 2,106 s alone.

**Cause.** A pair kept its first slot if the later one listed one of its points as moved, and a mixed call lists a target once for all profiles.

**Fix.** That rule is gone. See [A pair has its own slot](../pairs-own-slot.md).

**Tests.** `Pairs.HaveTheirOwnSlotAndPlacesInAnyCall`.
