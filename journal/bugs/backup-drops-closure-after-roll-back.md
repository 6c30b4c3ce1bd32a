# A backup replaces the only copy of a closure that a roll-back has lost

Status: open. Found by a tester (a model) with real processes.

**Seen.** A closure was backed up, and whole machines were then rolled back to before it. After one vendor's file, the next `backup` into the same folder succeeded, and replaced the copy.

**Cause.** [The guard](backup-drops-lost-closure.md) goes by names only if the era differs, and a roll-back that nobody notices keeps the era. Any later order's version then passes for the closure's end.

**Why it stays.** No fix was built. The cluster forgets a removed override's name after minutes, so its table is the same after a removal and after this loss. Going by names always would fail the nightly backup after each ordinary removal. Going by `void_through` alone would help only until the next name is forgotten.
A fix needs a stored record of which snapshots a cluster descends from. The runbook says to use a new folder after a roll-back.

**Test.** `Backup.IsNotReplacedAfterARollBackThatLostAnOverrideWhateverIsOrderedThen` is expected to fail.
