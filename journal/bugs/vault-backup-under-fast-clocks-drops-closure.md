# A backup under fast clocks lacks a closure

Status: fixed. Found by a tester (a model).

**Seen.** A backup ran while all clocks were two hours ahead, and replaced a sound one. After its restore with right clocks, a bridge that was closed for an hour was open.

**Cause.** `backup_of` left out the overrides that were kept aside. A restore under fast clocks also ended overrides for good.

**Fix.** A backup has them [as ordinary overrides](../override-lifetimes.md), so its format is the same, and a restore keeps aside those that its calendar has passed. The count that `kestrel backup` prints includes them.
`Lifetimes.NoWrongClockKeepsAClosureOutOfABackupOrARestore` shows it.
