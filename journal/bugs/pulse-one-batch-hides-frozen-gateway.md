# One batch hides a frozen gateway

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** A frozen gateway that uploaded once a minute turned a free road of 139 s into about 1,250 s.

**Cause.** Senders were judged after all of a step had been matched.

**Fix.** A first pass over a step's fixes judges their senders, in order of time, before any is matched.

**Test.** `Senders.SoTheyDoWhateverItsLastPlacesItsBatchesAndItsCountersPast`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
