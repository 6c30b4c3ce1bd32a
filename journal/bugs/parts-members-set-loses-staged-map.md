# Moving members lost the staged map

Found by a tester, a model. `members set` succeeded before the copy ended.

- **Cause:** It waited only for the maps of stored snapshots.
- **Fix:** It waits for every named map.
- **Test:** `large_map_copies_test.py`.
- **Cost:** The command takes longer.
