# Short disks cost a new owner its probes

Found by a tester, a model. With 900 MiB free, a restart of the traffic node erased jams.

- **Cause:** A store that was short of room dropped all that seals covered.
- **Fix:** It keeps what no checkpoint covers, for up to two minutes.
- **Test:** `NewOwner.FindsAllSinceTheCheckpointOnDisksThatAreShortOfRoom`.
- **Cost:** About 30 s of probes may exceed `--probe-disk`.
