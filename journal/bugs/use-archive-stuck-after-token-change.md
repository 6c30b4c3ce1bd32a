# After the admin token was changed, `snapshot archive` ran on and archived nothing

Status: fixed. Found by a tester (a model) while changing tokens as the manual says. The archive lacked 18 of 34 answered snapshots.

**Cause.** The command read its token once, and waited out every later error, a refusal too.

**Fix.** After a refusal it reads the token's file again. Ending instead would stop it halfway through the nodes' restarts, while some still want the old token.

The first form of this fix went on with a destroyed reader if that read failed, as with a half-written `--ca-file`. A second tester (a model) found it. The read is now repeated until it works.

**Test.** `ChangedToken` in `archive_faults_test.py`.

**Cost.** None.
