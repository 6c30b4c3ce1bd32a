# `init --from` succeeded on a running cluster of another backup

Status: fixed. A lead from a tester (a model) in 0.10.0, before its release.

**Seen.** It exited with 0 and "nothing was changed".

**Cause.** The cluster's id was compared with the backup only if no node had a snapshot yet.

**Fix.** It is always compared. Repeating the command with the same backup still succeeds.

**Test.** The end of `Backup` in backup_test.py.

**Cost.** It also fails on a running cluster that was made with no backup, or by 0.9.0.
