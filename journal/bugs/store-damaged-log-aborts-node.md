# Old records in a write-ahead log aborted the node at every start

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A power cut on a file system with no journal can leave records of a deleted log at the end of a new one. RocksDB replayed
them and failed an assertion.

Setting the table aside would be wrong, as all nodes can meet this at once with no synced write missing. `LogOrder`, a
RocksDB `WalFilter`, passes over each record that is out of order. To judge a log's first record, a read-only opening first
finds how far the table's files reach. If synced writes are gone, the sync mark and the chain say so as before.

Tests: `RocksDiskTest.PassesOverRecordsOfAnEarlierLog`, `OpensALogWhoseRecordsAppearTwice`,
`NoticesThatRecordsOfAnEarlierLogStandInPlaceOfSyncedOnes`. Cost: each start reads RocksDB's manifest twice.
