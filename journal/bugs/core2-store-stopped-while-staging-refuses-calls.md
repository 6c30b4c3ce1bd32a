# A store that stopped during a staging had every plain call refused

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** The ingest nodes died while a snapshot was being staged, and one came back from a restored volume. From 60 s on, plain calls got 503.

**Cause.** [No grant is older than what the store lacks](refix-stopped-store-turns-answers-back.md). That counted the snapshot being staged, which had been in no answer.

**Fix.** If what is missing is no newer than the target that running nodes name, the bound is the newest switch that any node knows or has witnessed.

**Test.** `SeatStory.AStoppedStoreThatLacksOnlyATargetGrantsTheSnapshotInService`.

**Cost.** None was seen.
