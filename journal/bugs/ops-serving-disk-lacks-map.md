# A node was serving without the map

Found by a tester, a model. Replacing three disks in turn lost a large map.

- **Cause:** The state came from the store alone.
- **Fix:** `members list` says `copying map` until the node has its maps.
- **Test:** `large_map_copies_test.py`.
- **Cost:** Replacing a disk waits for the copy.
