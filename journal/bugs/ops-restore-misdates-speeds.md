# A restored cluster's speeds were dated in the future

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** By 1,171 s, and 20 minutes of snapshots gave one table.

**Cause.** The time came from the id, which a restore moves ahead on purpose.

**Fix.** Exports and the archiver go by the newest seal. An archive's folders are still named by ids, so that an id finds its file. A departure's likely range still takes its horizon from the id, as old and new nodes must agree on it.

**Tests.** `Archive.DatesASnapshotByItsSealsThoughItsIdIsAhead`.

**Cost.** An export reads the manifest of each snapshot of the day, and of the days beside it.
