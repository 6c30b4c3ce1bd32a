# One wrong clock refused sound departures

Status: fixed. Found by a tester, a model. A node two hours ahead refused a departure in ten minutes, also where it only passed the call on.

- **Cause:** Every node checked the time against its own clock.
- **Fix:** Only the node that answers checks it, and takes a time that fits either its clock or the snapshot's seals.
- **Test:** `TripTime.IsTakenByANodeWhoseClockIsAhead`.
- **Cost:** A time that is out of range is refused one hop later.
