# A map's page that was read back damaged was used until the next start

Status: the lasting wrong answers are fixed in 0.11.1, and a window of up to a minute stays. It was the known fault K19, and a tester (a model) showed it with real processes.

**Seen.** A bit turned over on a query node's disk, and the kernel evicted the page and read it back. That node answered 94 s where another answered 212 s, for as long as it was watched.

**Cause.** A map was checked only when it was opened, and then read through a shared mapping.

**Fix.** The check now also notes a hash of each 4 KiB. A thread goes over the pages that the process has mapped and in memory, and ends the process if one differs (`map/page_watch.h`). It does not mend the page, as cell costs may have been worked out from it.

**Weighed and dropped.** The file's own checksums cover 4 MiB, or a whole part. Checking those would read evicted pages back just when memory is short. `mincore` counts a neighbour's pages too, so an ingest node would map all of a continent.

**What stays.** Answers can be wrong until the thread gets to the page, which takes a second for each 2 MiB of the map and at most a minute. A damaged page that is evicted again within that time is missed. Only [private memory](../steady-maps.md) would close both.

**Tests.** `MapFile.WhoseBytesChangeInMemoryEndsTheProcess` and `PagedFileTest.APageThatChangesEndsTheProcess`.

**Cost.** A thousandth of the map's size in memory, a second hash of each byte while it is in the cache, and one more for each page in use every minute. Those pages then seem recently used to the kernel.
