# A lost batch was called covered

Status: fixed. Found by a tester, a model. After a stopped store was salvaged, one receipt said "not yet" for ever, and another got a snapshot id after seven restarts.

- **Cause:** Accepting the loss recorded nothing, so a gap followed only from a writer's last six starts.
- **Fix:** The salvage makes those gaps lasting, and adds one for the rest of each absent member's log. Such a member takes a new epoch when it returns, so its new batches lie beyond the gap.
- **Test:** `LostData.OnceAcceptedIsReportedForGood`, `LostData.OnceAcceptedSparesTheNewBatchesOfAPeerThatWasOnlyCutOff`.
- **Cost:** About 40 bytes in each header for each gap. The newest 64 are kept. A batch of an absent member stays `data_loss` even if that returns with it.
