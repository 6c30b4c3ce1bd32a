# A node that could store no blob looked sound

Status: fixed. Found by a tester, a model. With `store/blobs` removed or read-only, `status` had no problem and `/ready` gave 200.

- **Cause:** A failed write only went back to its caller.
- **Fix:** A write makes the folder again. After 3 s of failures the node is unfit and says why, until a trial write succeeds.
- **Test:** `DiskStory.ANodeThatCannotWriteBlobsSaysSoUntilItCan`.
- **Cost:** One `mkdir` for each blob.
