# A second restore reported success with the first backup

Status: fixed. Found by a tester, a model. `init --from older` was interrupted, and `init --from newer` then left a bridge open that the newer backup closes.

- **Cause:** The command took any first snapshot for its own success.
- **Fix:** The cluster's id has 26 bits of its backup's hash, so the choice is on every disk before any backup is sent. `init` fails for another backup.
- **Test:** `DiskStory.AClusterThatWasMadeForOneBackupTakesNoOther`.
- **Cost:** To change one's mind, or to finish a restore that 0.9.0 began, the folders must be emptied.
