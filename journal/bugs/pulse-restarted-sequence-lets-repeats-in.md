# A restarted sequence lets repeats in

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** After counters had run 1, 1, 2, 3, repeats with the same number and place jammed a free road.

**Cause.** Once two places had had one number, the counter was never believed again.

**Fix.** It is believed again once it has risen twice.

**Test.** `Senders.SoTheyDoWhateverItsLastPlacesItsBatchesAndItsCountersPast`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
