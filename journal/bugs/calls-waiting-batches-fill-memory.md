# Batches that waited for a slot filled a node's memory

Status: fixed. Found by a tester (a model) who tried to break the fix of refix-departure-matrices-fill-memory.

**Seen.** 200 batches, each with a live matrix of 1,000 by 999 and 12 departures, grew a node by 2 GB under `--metric-memory 600MB`.

**Cause.** A batch keeps its finished results while it waits, and its thread starts the next one. Nothing counted them.

**Fix.** Before each wait, for a metric or for another node, a batch reserves its results so far from the budget of waiting matrices, or is refused with `Retry-After`. It counts for 128 MiB at most, so that the largest batch still fits on an idle node.

**Test.** `Engine.RefusesLargeCallsThatHaveNoRoomToWait`.

**Cost.** Most of such a burst gets `resource_exhausted`, and only after its live calls have been worked out.
