# A mixed week was skewed and unmarked after its lost index was mended

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** After a vendor's and the probes' files came again, 246 s was 317 s.

**Cause.** They are added to roads that survived, and already count them.

**Fix.** [An import begins a damaged week anew](../damaged-week.md), which has the cost too. A first fix only kept the mark.

**Test.** `MixedWeek.ItsLastFileMakesItWhatItWasAfterEachLossInTurn`.
