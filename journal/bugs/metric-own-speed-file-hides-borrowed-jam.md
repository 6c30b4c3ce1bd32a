# The taxis' speed file hid the cars' jam

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** They got the file's 216 s in place of 520 s.

**Cause.** The cars' speeds were lent without their evidence.

**Fix.** The evidence is lent too.

**Tests.** `Profiles.ABorrowedJamPrevailsOverASpeedFile`.

**Cost.** See [the layers](../layers.md).
