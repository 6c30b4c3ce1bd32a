# A mixed week was skewed and unmarked after its lost index was mended

Status: the mark is fixed, and the loss is open. Found by a tester (a model), in fixes that were never released.

**Seen.** After a vendor's and the probes' files came again, 246 s was 317 s.

**Cause.** They are added to roads that survived, and already count them.

**Fix.** Files do not end such damage. A day of live probes does.

**Test.** `MixedWeek.StaysDamagedAfterALostIndexThoughItsFilesComeAgain`.

**Cost.** Departures there stay degraded for longer.
