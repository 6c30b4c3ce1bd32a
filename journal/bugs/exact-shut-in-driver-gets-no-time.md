# A driver who is shut in gets no time to a pickup in the same street

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** Closures cut off a dead end. A matrix has no time from a driver in it to a pickup 50 m ahead.

**Cause.** The pickup is [moved out of the cut-off streets](../closures.md#which-streets-get-a-detour), which the driver cannot leave.

**Test.** `HighStreet.ADriverWhoIsShutInGetsToAPickupInTheSameStreet` is an expected failure.
