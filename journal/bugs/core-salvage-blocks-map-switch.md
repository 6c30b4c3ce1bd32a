# After a salvage the map could not be switched

Status: fixed. Found by a tester, a model. `map switch` stayed at "traffic is being carried over".

- **Cause:** An owner had read batches that no store has any more. A switch waits until the orders cover all that seals do, and only a lone node skipped a lost stretch.
- **Fix:** The store tells the publisher its recorded losses, and the orders skip to a seal's end that lies in one.
- **Test:** `LostData.OnceAcceptedLetsTheMapBeSwitchedThoughOwnersHadReadIt`.
- **Cost:** An order in that stretch comes back with its node only if a snapshot had it.
