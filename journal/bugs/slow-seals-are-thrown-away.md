# A seal that takes over 20 s is thrown away

Status: open. Found by a developer (a model), in the simulation with cores as a limit.

**Seen.** With jobs of 3.5 s on one core for two regions, no batch reached a snapshot in two minutes. Real nodes that were short of memory logged the same time-outs.

**Cause.** The leader gives up on a request after 20 s. The owner finishes that seal, answers nobody, and begins another for the next request.

**Why it stays.** No fix was tried. [The design](../slow-is-not-dead.md#what-still-breaks-it) names one.

**Test.** `VeryBusyMachines.DeliverSealsThatTakeOverTwentySeconds` is an expected failure.
