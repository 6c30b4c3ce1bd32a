# A node with no copy of its map answered from an overwritten file

Status: fixed. Found by a tester, a model. A node with a full disk read `--map` itself. With 64 KiB of that zeroed, 13 of 200 routes were wrong.

- **Cause:** The [watch](parts-damage-while-running.md) looked only at the files in the node's own folder.
- **Fix:** It looks at that file too, by its descriptor, so also after a rename.
- **Test:** `MapFolderTest.EndsTheProcessIfAMapThatItHadNoRoomToCopyIsOverwritten`.
- **Cost:** None. Answers can be wrong until the next look, as with a copy.
