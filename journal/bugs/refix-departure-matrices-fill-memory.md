# Large matrices with a departure filled a node's memory

Status: fixed. Found by a tester (a model).

**Seen.** 200 matrices of 1,000 by 1,000 grew a node by 1.8 to over 3 GB, under `--metric-memory 600MB`.

**Cause.** A call that waits for a slot keeps its answer so far and the slot of each pair. Its thread starts the next call meanwhile, and nothing counted these.

**Fix.** Before it first waits, such a matrix reserves 28 bytes a pair from a budget of the node's, or is refused. The node now grows by 0.8 GB, where one call alone takes 0.5 GB.

**Test.** `Engine.RefusesLargeCallsThatHaveNoRoomToWait`.

**Cost.** Only seven of the largest matrices can wait at once, so 193 of the 200 get `resource_exhausted`, with `Retry-After`.

**Not counted** (read, not tried): a live matrix that waits for other nodes.
