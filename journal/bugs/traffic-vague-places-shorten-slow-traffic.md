# Vague places make slow traffic too fast

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** Cars at 18 km/h report an `accuracy` of 50 and a speed of 0. A road of 400 s gets as little as 319 s.

**Cause.** Such a car is [never sure to have driven](../devices.md#coarse-and-old-places).

**Test.** `Devices.TrafficAt18KmhTakesItsTimeThoughPlacesAreVague` is an expected failure.

**Verdict.** Tried and failed, and not proved impossible. [A refit and looser constants](../late-jams.md#refitting) left the expected failure too.
