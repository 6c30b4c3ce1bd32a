# The store's manual was wrong on backups, and lacked two budgets

Status: fixed, in the manual.

**Seen.** Found by a tester (a model) while restoring three backups that were taken in turn. The store waited for `members
salvage` in three runs of four, though the manual said that it starts once every voter is up.

**Cause.** A later backup remembers the earlier ones' nodes getting further, so those count as lost. In the fourth run
one of them did not hear from it in time, and stayed a mere copy.

**Fix.** The manual says so. The store is right to wait: most disks are known to be old, so confirmed data may be gone, and
only an operator may accept that. The table of budgets now has both limits on matching that is yet to be done.

**Test.** `StoreStory.BackupsThatProveEachOtherOldWaitForASalvage` pins the behaviour. It starts the newest first: started
together, the simulated nodes ran as in the fourth run, and served what the newest backup held.

**Cost.** None.
