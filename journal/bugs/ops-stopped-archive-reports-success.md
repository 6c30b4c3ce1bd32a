# `snapshot archive --once` reported success when it was stopped

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** 66 of 68 snapshots were missing.

**Cause.** Those after the signal were skipped, and not counted as missed.

**Fix.** It fails, and names the first.

**Tests.** `archive_faults_test`: `test_once_fails_if_it_is_stopped`.

**Cost.** None was seen.
