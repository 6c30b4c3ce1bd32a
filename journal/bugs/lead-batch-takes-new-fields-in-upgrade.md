# A batch took fields that were refused alone

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Below level 1, `withRange` and `withSteps` were answered in a `Batch`.

**Cause.** Only the front checked for new fields, and it passed every batch.

**Fix.** A batch puts each call to the same check, by its snapshot's level.

**Tests.** `two_releases_test.py`.

**Cost.** None.
