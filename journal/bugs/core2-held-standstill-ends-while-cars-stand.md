# A standstill from the last seal ended while its cars still stood

Status: fixed. Found by a tester (a model).

**Seen.** 100 s after an outage with a new owner, a trip went from 307 s to an unmarked 84 s.

**Cause.** The new owner had not seen the cars drive up, so it took them for parked.

**Fix.** While those jams are held, a car that stands in one is taken to have driven in.

**Not chosen.** Holding the jam until somebody drives through, as after a new secret. One unvisited street would degrade its town.

**Test.** `LastSealsJams.StayWhileTheirCarsStand`.

**Cost.** If the jam cleared during the outage, cars that wait at its kerb can keep it up until another passes them. That was not measured.
