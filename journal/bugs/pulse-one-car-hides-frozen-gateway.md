# One car hides a frozen gateway

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** If one last place of a frozen gateway fitted no road, a free road of 138 s was answered as 1,277 s.

**Cause.** A fix was compared with the last place that was matched, so each repeat of that place seemed to be a move.

**Fix.** It is compared with the last place that was sent.

**Test.** `Senders.SoTheyDoWhateverItsLastPlacesItsBatchesAndItsCountersPast`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
