# A query node's restart failed calls just after another's drain was undone

Status: open. Found by a tester (a model) in [the check of the promises](../audit.md#checking-the-promises-for-070), with the whole cluster on four cores.

**Seen.** Once, with seed 2105 and chosen faults, 90 calls timed out or were refused as overload. A query node was stopping, 5 s after another had begun to
take regions again. A restart should fail no call.

**Cause.** Not found.

**Fix.** None was tried.

**Test.** None.
