# A batch that was refused for waiting matrices had no time to retry

Status: fixed. Found by a tester (a model) who tried to break the fix of refix-departure-matrices-fill-memory.

**Seen.** Of ten batches with one large matrix and a departure, three got 429 with no `Retry-After`, so the client gave up.

**Cause.** `MetricCall::solve` made that refusal the call's answer. The batch then failed with what its result had kept of it, and a result has no time to retry.

**Fix.** `solve` fails, as it does when a metric has no room, so the batch also waits for room as it does then. An overload that comes as a result, in a share from a node of 0.9.0, is given one second.

**Test.** `Engine.RefusesLargeCallsThatHaveNoRoomToWait`. The share from 0.9.0 has none.

**Cost.** A batch of several calls is refused up to 4 s later.
