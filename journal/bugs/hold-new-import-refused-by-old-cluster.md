# The new `history import-speeds` was refused by a cluster of 0.9.0

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** After the first step of an upgrade, it exited with 2 for an unknown field.

**Cause.** It sent a field for mending weeks at any feature level.

**Fix.** That field went with [the old rule for damaged weeks](../damaged-week.md).

**Test.** The tester's case, and `test_both_releases_agree_while_they_share_a_cluster`.

**Cost.** None.
