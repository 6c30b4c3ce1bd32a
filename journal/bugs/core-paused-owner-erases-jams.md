# A woken owner erased jams

Found by a tester, a model. After a pause of 38 s, jams of 307 s were answered as a fresh 84 s.

- **Cause:** The reader passed over trimmed probes up to the seal, though its state was only the checkpoint's.
- **Fix:** An owner that lacks such probes waits for the newest checkpoint. If that lacks them too, it takes the last seal's speeds. A first try called every halved speed a jam, and those lapsed in an outage.
- **Test:** `PausedOwner.*`.
- **Cost:** Such a takeover can take a round more.
