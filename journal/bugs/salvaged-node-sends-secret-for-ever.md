# A salvaged node sent its secret to old addresses for ever

Status: fixed, and in no release. Found by a tester, a model. After a salvage and a change of secret, a listener at a lost member's address got the new secret once a second, over plain HTTP.

**Cause.** [The attempt to stop one of two salvaged stores](store-two-salvages-split-the-store.md) called every member that had been given up, and nothing cleared that list.

**Fix.** The attempt was undone, at the cost of reopening that bug. No code is left to test.
