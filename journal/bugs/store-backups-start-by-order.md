# Backups of different times started or waited by the order of their starts

Status: fixed. Found by a model while reading the code, and then shown in the simulation.

**Seen.** Three folders were copied a second apart, and restored. Started oldest first, the store went on without a word, though the
newest copy knew that both others were old. Started newest first, it waited for `members salvage`.

**Cause.** A copy was compared only with the peers that answered its survey. It then took a new epoch, beyond all that a later peer remembered.

**Fix.** A copy keeps how far it had got when it was last trusted. Every roster that arrives is held against that, by the copy and by
each node that would take it as a witness.

**Tests.** `DiskStory.BackupsOfDifferentTimesWaitInWhateverOrderTheyStart`. `BackupsOfOneTimeStartInAnyOrderAndThroughRestarts` holds the opposite case.

**Cost.** Such backups now always need `members salvage`. Rosters have a new field, `copied_at`.
