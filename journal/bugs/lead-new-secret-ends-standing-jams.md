# A new key ended standing jams

Status: fixed. Found by a tester, a model. Five minutes after the secret was changed without `--previous-secret-file`, a blocked street was free flow and unmarked.

- **Cause:** Under their new hashes the cars were never seen to drive, so they counted as parked, and the old hashes' jam lapsed as a silent one.
- **Fix:** The manifest records when the key changed. A jam that was last heard before then stands until somebody drives the road, for up to two hours, and its place is as old as the jam. Nothing guesses which new name is which old one, as the deleted [roll call](traffic-new-secret-erases-standstill.md) did.
- **Failed at first:** A second new owner lost the jam, as it found it fading, with no time of a fix.
- **Test:** `Handover.AStandstillOutlastsNewNamesForItsCarsUntilTheyLeave`.
- **Cost:** A jam that cleared during the restart stays, degraded, until the next driver passes. A standstill's delay stops growing.
