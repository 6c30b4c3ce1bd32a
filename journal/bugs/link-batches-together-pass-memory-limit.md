# Eight batches of routes at once got a node killed for memory

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** A node with eight threads and 2 GiB was killed by eight batches of 300 kB. One at a time, it peaked at 571 MB.

**Cause.** [The bound on routes](call-batch-of-routes-fills-memory.md) was for each batch, and only a batch that waited drew on the node's budget.

**Fix.** Routes draw on it as they come. The case now peaks at 1,245 MB.

**Test.** `LongRoutes.TakeRoomOnTheNodeThoughTheirBatchWaitsForNothing`.

**Cost.** Batches whose routes come to over 190 MiB together get `resource_exhausted`, even on a node with memory to spare.
