# An override for cars hid their jam from other profiles

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Taxis got 152 s in place of 529 s.

**Cause.** They borrowed the cars' speeds after overrides, and nothing where one was set.

**Fix.** The cars' seal also names their traffic from before any override.

**Tests.** `Profiles.AnOverrideForCarsLeavesTheirJamToTheOthers`.

**Cost.** See [the layers](../layers.md).
