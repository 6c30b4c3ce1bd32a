# A repeated restore told the operator to empty a sound cluster

Status: the advice is mended, and the command still fails. Found by a tester (a model), in a fix that was never released.

**Seen.** A cluster was restored by 0.9.0 and upgraded. `init --from` with the same backup then called it another, and said to empty the folders.

**Cause.** 0.9.0 does not record which backup a cluster was made for, so nothing can tell.

**Fix.** The error names that case, and says what emptying the folders would lose. Reporting success could [hide a wrong backup](ops-second-restore-keeps-first-backup.md).

**Test.** `backup_test.py` checks the message.

**Cost.** None.
