# A checked map does not change

**Problem.** A map was checked once, and then read through a shared mapping. After a write to the file, 85 of 200 routes were wrong until a watcher noticed and ended the node
([the bug](bugs/parts-damage-while-running.md)). Twelve places also compared the header's checksum before their work.

**Invariant.** Bytes that a process has checked stay as they are, or the process ends before it uses them.

The sizes are those of 20 M segments, whose map has 2.3 GB. The first three were weighed by reading, and not built.

| Option | Memory | Disk | Why not |
|---|---|---|---|
| Private memory for everything | 2.3 GB more for each node of a machine, and none can be evicted | None | An ingest node would hold all 14 GB of a continent, of which it reads little. Far pages, which `Navigate` can bring in without limit, would need a cache of our own |
| A sealed `memfd` that neighbours share | 2.3 GB once, which cannot be evicted | None | The same, and shared memory gets no huge pages by default. Neighbours would have to hand descriptors to each other |
| A copy with no name, for everything | 2.3 GB of cache for each node | Twice the map, written at each start | A continent's ingest node would write 14 GB before it serves |
| **A lease on whole files, and a nameless copy of other pages** | As before, where a whole file is at hand | Twice the parts, where none is | Chosen |

A read lease makes the kernel hold up any `open` for writing, and any truncation, until its holder lets go. The holder uses that time to put a private copy
at the same address. So the usual case costs nothing, neighbours share as before, and the rare writer costs one copy. An earlier look at leases gave up because nodes write to `ID.parts`.
That file is now only a cache: its pages are checked, and then copied to a file with no name, which the kernel can evict as before.

A node that has that file to itself now [takes a write lease on it](one-budget.md#writing-once), and needs no copy.

**What stays.**

- The kernel takes a lease away after 45 s. A process that was paused for that long finds that as soon as it wakes, and ends.
  At first it compared the file's size and time. But `touch` sets the time without waiting for the lease, so it ended every node that shared the file.
- A disk that returns other bytes for a page that the kernel had evicted is [noticed within a minute](bugs/vault-damaged-map-page-is-used.md). Only private memory would cover that minute.
- A node goes on with its copy, and does not mend the file until it restarts. Nodes that fetch from it check what they get.

**Traps.** A draft's lock was a descriptor for writing, which denied the lease to whoever checked the draft; it is now a shared lock on one for reading. `MADV_DONTNEED`, which
ingest nodes use to leave a large map to the cache, would have zeroed a private copy, so the copy is shared anonymous memory.

**Deleted:** `node/map_watch`, `PagedFile::is_intact`, `Map::check_not_overwritten` with its callers, and the hook by which a failed check blamed the file.

**Tests.** `MapFile.ThatIsOverwrittenOrCutChangesNoByteOfAnOpenMap` and `PagedFileTest.ReadsRightWhileItsStoreIsOverwrittenOrCut` damage files at seeded places under a reader.
They replace six tests that expected the process to end.
