# A rolling upgrade forgets an old node that crashed

Status: fixed for upgrades from this release, and from earlier ones if their leader is upgraded last. It is a part of the known fault K41. Found by a model, with real processes.

**Seen.** In a cluster of 0.9.0, a query node was killed and the rest were upgraded in turn. It restarted on 0.9.0 about a minute later. The feature level had risen, so it refused calls, in 2 runs of 2. It should have held the level for 10 minutes, as it does if it is killed after the others' upgrade.

**Cause.** This is by reading. `LevelKeeper` keeps the nodes that it awaits only in memory, and an upgrade restarts every ingest node.

**Fix.** Manifests name the nodes that have lately gone silent, with their levels, and each leader waits for those too. Earlier releases write no such list, but their leaders' views name silent nodes. A new ingest node takes those for old.

**Cost.** A manifest has one more field, which earlier releases hand on. A leader that learns of a silent node waits ten minutes from then.

**What stays.** If an old leader restarts first, its old successor has never heard of the crashed node. Only the memory of old processes has it then, and no call of theirs tells of it. [A long cut](ops-cut-in-upgrade-freezes-answers.md) also shuts a node out.

**Tests.** `CrashedOldNode.HoldsTheLevelIfItWentBeforeThat`, which was an expected failure, and `LevelKeeper.WaitsForANodeThatWentSilentBeforeItStarted`.
