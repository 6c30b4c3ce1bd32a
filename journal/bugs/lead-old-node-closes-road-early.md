# A closure for tomorrow began at once through an old node

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** `override close --from`, sent to a node of 0.8.0, closed the road now.

**Cause.** 0.8.0 ignores fields that it does not know.

**Fix.** Before the command sends a start, profiles or a vendor, it asks that node for the cluster's level.

**Tests.** `two_releases_test.py`.

**Cost.** One more call for such a command. A program of the caller's own must still wait for the level.
