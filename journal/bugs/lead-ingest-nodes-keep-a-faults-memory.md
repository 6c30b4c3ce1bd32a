# Ingest nodes kept the memory that a fault had needed

Status: fixed on one machine, and not run at full size. Found by the run at full size.

**Seen.** With 2 M probes a second, each ingest node grew from 3.5 to 6 GB while a zone was lost, and stayed there. The traffic node on its machine then had room for fewer regions.

**Cause.** A backlog fills the cache of probes, and checkpoints pass through as large blobs. All of that is freed, but the C library's arenas kept the pages. A small node with 120 MiB in use had grown to 319.

**Fix.** [`HeapKeeper`](../../src/ingest/heap_keeper.h) returns large blocks at once, and other free pages every 20 s. After the same gap the small node had 122 MiB, where it had 254.

**Test.** `HeapKeeper.GivesBackWhatAFaultNeeded`.

**Cost.** Pages that are used again fault again, which costs a traffic node of one region about 2% of its CPU. An ingest node's share was not measured. [The design](../owners-memory.md#giving-memory-back) has the rest.
