# A rolling upgrade forgets an old node that crashed

Status: open. Found by a model, with real processes.

**Seen.** In a cluster of 0.9.0, a query node was killed and the rest were upgraded in turn. It restarted on 0.9.0 about a minute later. The feature level had risen, so it refused calls, in 2 runs of 2. It should have held the level for 10 minutes, as it does if it is killed after the others' upgrade.

**Cause.** This is by reading. `LevelKeeper` keeps the nodes that it awaits only in memory, and an upgrade restarts every ingest node.

**Why it stays.** No fix was tried. The list would have to outlive the old release's processes. Start such a node on the new release.

**Test.** `CrashedOldNode.HoldsTheLevelIfItWentBeforeThat` is expected to fail. [A long cut](ops-cut-in-upgrade-freezes-answers.md) has the same result.
