# Two seeds of the ledger fail

Status: open, and not traced. Found by a tester (a model), who ran `Ledger.*` on 344 further seeds.

| Command | Fails with |
|---|---|
| `KESTREL_SEEDS=205-205 ingest_test --gtest_filter='Ledger.AgreesInAllThatWasWitnessed*'` | A confirmed override that the query node had noted is lost unnoticed |
| `KESTREL_SEEDS=339-339 ingest_test --gtest_filter='Ledger.AgreesWhenVolumesAreRestored'` | After two restores and two salvages, no new snapshot comes into service |

In the first, whole machines are rolled back with their anchors, and there is no `--cautious-restart`, so only the query node can notice. Two ingest nodes confirm an override each, 0.3 s apart,
and the restore follows at once. A query node keeps only its last order, which is a lead and not a known cause.

Seeds 80 and 114 failed too, through the test's own fault: it read the store's manifest while a rival store kept that from committing one.
