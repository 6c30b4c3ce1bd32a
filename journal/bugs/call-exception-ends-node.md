# An exception or a misshapen reply ended a node

Status: fixed. Found by a tester (a model) who read 0.9.0.

**Seen.** Only in the code.

**Cause.** Coroutines and the threads for large calls caught nothing, and a reply's shape was a check that stops the process.

**Fix.** A coroutine's exception goes to whoever awaits it. A call's tasks catch it, make their search anew and drop the call, which gets `unavailable`. Any other spawned task still ends the process, so the store stops. A worker's job that throws fails the override that it plans, or makes its owner start again from the checkpoint. So does an exception in one of the owner's own coroutines. Those that read the store for it [still end the node](refix-failed-allocation-ends-node.md). Replies to pieces and shares are checked as they arrive.

**Tests.** `Street.AnExceptionInACallsCoroutineFailsOnlyThatCall`, `Street.AMisshapenPieceFailsOnlyItsCall`, `StreetBatch.AShareWithTooFewResultsOrALostRegionsErrorFailsIt`, `ThrowingJob` and `ThrowingOwner`.

**Cost.** A piece's request is kept until its reply comes.
