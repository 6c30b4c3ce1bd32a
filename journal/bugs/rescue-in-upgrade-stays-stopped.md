# A store stayed stopped for an import that could not come back in an upgrade

Status: fixed in 0.11.1. Found by a tester (a model), with real processes, before the release.

**Seen.** In an upgrade from 0.11.0, a restored volume stopped the store. The node with all the data returned, and the store stayed stopped until the upgrade was finished.

**Cause.** Weeks can be [rescued](vault-returning-peer-brings-no-import.md) only from feature level 4, and the stop was lifted only once all had been rescued.

**Fix.** Below that level, the rescue brings back all else and lifts the stop. The node keeps the manifest and its blobs, also across restarts, and rescues its weeks once the level has risen. A later fork's manifest does not wait behind it.

**Other options.** Giving up the import, as 0.11.0 did, loses confirmed data. Telling the operator to finish the upgrade leaves closures refused meanwhile.

**Test.** `LostImportInAnUpgrade.KeepsNoStoreStoppedAndComesBackAfterIt`.

**Cost.** Answers lack the import until the upgrade is finished, and only that node's log says so.
