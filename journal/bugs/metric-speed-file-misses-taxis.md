# A speed file ranked lowest for taxis and motorbikes

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Under a file and `ignore`, cars got 648 s and the others 118 s.

**Cause.** They borrowed the file from the cars, and their own overrides went over it.

**Fix.** Each profile applies the file itself, in its place among the overrides.

**Tests.** `Profiles.ASpeedFileChangesExactlyTheProfilesThatItNames`.

**Cost.** See [the layers](../layers.md).
