# A few bad messages among old ones stopped all commits

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** 80,000 fixes were two hours old, 600 were live, and 1% had no position. Nothing was committed.

**Cause.** Only stored probes weighed against [unreadable ones](conn-wrong-field-still-commits-topic.md).

**Fix.** Rejected ones do too, as they were read. They do not weigh against unknown vehicles.

**Test.** `Pusher.AFewUnreadableProbesAmongRejectedOnesHoldNothingUp`.

**Cost.** None was seen.
