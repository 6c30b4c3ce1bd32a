# Answers stay degraded for 34 s after a power cut

Status: open. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** An eighth of a platform, on idle machines, lost power for 3 s after two minutes of probes. Calls failed for 16 s after the nodes had started, and answers were degraded for 34 s, where the promise is 20 s. With a twentieth of the drivers it took 17 s.

**Cause.** `Owner::start_from` builds each region's graphs again, for about 1 s a region. The owner then matches all probes since its checkpoint, oldest first, which is up to 3.9 M on each machine. Only probes from after the restart can date a region, and they wait behind those.

**Why it stays.** Layouts and matching are cheaper, regions share their reads, and first seals come sooner. In runs like this one, that took the degraded time from 30 to 37 s down to 27 to 33 s. The cores are busy throughout, and [the least is about 15 s](../restore-and-replay.md) until the last seal.

[Patience with slow owners](../slow-is-not-dead.md) keeps ingest nodes from adopting regions meanwhile, which they did at full size. It does not shorten this case, which then took 32 s with no adoption.

**Query nodes at full size** were ready 12 s after the store served. By one machine's record, their layouts were built when the store began to serve. They then idled for 7 s, and staged for 4.5 s, mostly in the kernel, as they first touched 5 GB.
The idle time began and ended with work on the feed's thread, and the first new snapshot was committed in the middle of it. What they waited for is not known, and one query node on one computer does not wait so.

**Test.** `PipelineTest.AfterAPowerLossNoRegionYieldsItsCoresBeforeItHasSealed`, `PipelineTest.AStartThatOutlastsItsRequestIsInASnapshotAsSoonAsItEnds` and `Backlog.*` cover the parts that were fixed. `BusyMachinesOfAContinent.RecoverFromAPowerCutInTimeIfTheyCarryItInCalm` is an expected failure, on simulated cores that keep the other promises in calm. Its delay follows from the cost that it sets for a job.
