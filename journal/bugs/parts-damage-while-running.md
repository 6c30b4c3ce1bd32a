# A node answered from a map that was overwritten

Status: fixed, and the gap below is closed by [leases and nameless copies](../steady-maps.md), which replace the watcher. Found by a tester, a model. With 64 KiB in the middle of a running node's `ID.parts` zeroed, 85 of 200 routes were wrong.

- **Cause:** Bytes were checked once, and later only the header was. Whole maps had the same flaw.
- **Fix:** A thread looks at the files' times four times a second, checks the map again after a write, and ends the process if it is damaged.
- **Test:** `PagedFileTest.FindsThatAPageInUseWasOverwritten`, `MapFolderTest.EndsTheProcessIfAMapIsOverwrittenBeyondItsHeader`.
- **Cost:** Up to 2% of a core while nodes write pages. Answers can be wrong until the next look: 250 ms, plus 50 times what the last check took. Only a private copy of the map in memory would close that gap. Damage that changes no time of a file is found at the next start.

`MapFile.ThatIsOverwrittenChangesNoRoadOfAnOpenMap` is the expected failure for that gap.

Three other ways were weighed, and none was built. Nodes share `ID.parts` and write pages to it as they run, so its time cannot gate each answer, and the kernel gives no lease
on a file that another process has open for writing. A private mapping still shows others' writes until each page has been copied.
