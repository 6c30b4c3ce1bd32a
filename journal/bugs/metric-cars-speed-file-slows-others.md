# A speed file for cars slowed taxis and motorbikes

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** They got 648 s in place of 118 s.

**Cause.** The file was part of the speeds that they borrowed.

**Fix.** Only measured traffic is lent.

**Tests.** `Profiles.ASpeedFileChangesExactlyTheProfilesThatItNames`.

**Cost.** See [the layers](../layers.md).
