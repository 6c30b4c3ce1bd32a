# A jam from the last seal degraded a town whose feed was whole

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** After an outage of 330 s with a new owner, the town was degraded for 100 s.

**Cause.** The age of [such a jam](refix-outage-takeover-halves-jams.md) was guessed, 300 s too high. It was also held when it was really too old.

**Fix.** It has the age that the last seal gives, and ends by age as any other does.

**Test.** `LastSealsJams.KeepTheirAgeThroughAnOutage`.

**Cost.** None was seen.
