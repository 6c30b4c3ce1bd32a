# A takeover voided a batch in a large region

Found by a tester, a model. A covered batch never showed after a crash.

- **Cause:** The checkpoint was made from speeds that had been held back.
- **Fix:** It stores the true ones beneath them, as under overrides.
- **Test:** `LargeRegion.ACheckpointHasTheChangesThatItsSealHoldsBack`.
- **Cost:** Summaries are larger, by an amount not measured.
