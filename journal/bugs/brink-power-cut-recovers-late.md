# Answers stay degraded for 34 s after a power cut

Status: open. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** An eighth of a platform, on idle machines, lost power for 3 s after two minutes of probes. Calls failed for 16 s after the nodes had started, and answers were degraded for 34 s, where the promise is 20 s. With a twentieth of the drivers it took 17 s.

**Cause.** `Owner::start_from` builds each region's graphs again, for about 1 s a region. The owner then matches all probes since its checkpoint, oldest first, which is up to 3.9 M on each machine. Only probes from after the restart can date a region, and they wait behind those.

**Why it stays.** Layouts and matching are cheaper, regions share their reads, and first seals come sooner. In runs like this one, that took the degraded time from 30 to 37 s down to 27 to 33 s. The cores are busy throughout, and [the least is about 15 s](../restore-and-replay.md) until the last seal.

**Test.** `PipelineTest.AfterAPowerLossNoRegionYieldsItsCoresBeforeItHasSealed`, `PipelineTest.AStartThatOutlastsItsRequestIsInASnapshotAsSoonAsItEnds` and `Backlog.*` cover the parts that were fixed. There is none for the rest. The delay is CPU time at that size, so a real test would depend on the machine's speed, and a simulated one would only give back the delay that it had set.
