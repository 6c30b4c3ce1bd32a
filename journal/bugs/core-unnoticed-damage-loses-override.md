# Damage on running nodes lost an override

Status: fixed. Found by a tester, a model. Blobs were damaged on two nodes, a minute apart, and the third's disk was replaced. The override was gone.

- **Cause:** A file was checked once for each start.
- **Fix:** A node reads the live blobs again, past the page cache, and fetches what is damaged or unreadable.
- **Test:** `DiskStory.BlobsThatAreDamagedWhileTheNodeRunsAreMended`.
- **Cost:** Each live blob is read every 30 s, at up to 4 MiB/s. So damage to a week of 1 GiB may take over four minutes to find.
