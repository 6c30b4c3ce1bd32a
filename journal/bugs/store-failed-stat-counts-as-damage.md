# An I/O error from `stat` counted as a damaged disk

Status: fixed. Found by a tester (a model) while testing 0.5.0.

RocksDB reports a file that it cannot look at as corruption, so the node set its table aside and rebuilt. A corruption that
wraps an I/O error, other than a missing file, is now a failing disk, which the node opens again. A failed look at the sync
mark also used to empty it, and a failed read counted as no mark. Both now fail the opening.

Test: `RocksDiskTest.TakesNoFailedStatForDamage` fails each `stat` of an opening in turn.
