# A restored cluster never called old batches lost

Status: fixed. Found by a tester, a model. After `init --from` at other addresses, old receipts said "not yet" for ever.

- **Cause:** Only a salvage or a copied folder closed the logs of unknown writers.
- **Fix:** A cluster that began with a backup closes them too, and each writer's first start records a lasting gap.
- **Test:** `DiskStory.ARestoredClusterCallsTheOldOnesBatchesLostForGood`.
- **Cost:** One gap in each header for each member.
