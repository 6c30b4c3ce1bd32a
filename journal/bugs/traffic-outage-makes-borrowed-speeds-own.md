# After an outage, motorbikes kept a cleared jam and missed a new one

Status: fixed. A tester (a model) saw the first as a lead, and an engineer (a model) found the second by reading.

**Seen.** The ingest nodes were cut apart for 130 s, and the owner restarted. Cars then drove through an old jam. Their time fell from 307 to 84 s, and the motorbikes' did so 30 to 75 s later.
In a simulated cluster, motorbikes also kept 33 km/h in a new jam of the cars at 6 km/h.

**Cause.** A new owner that lacks probes takes the last seal's speeds as evidence. Those of motorbikes include what they borrowed. So the cars' speeds passed for the motorbikes' own, which no car overrules.

**Fix.** It also fetches the cars' seals. On a road that they share, it takes the last seal's speed only if the checkpoint had two of its own vehicles there, or the road was over 1.5 times as slow as for cars.

**Tests.** `ProfilesAfterAnOutage.ABorrowedJamEndsWithThatOfTheCars` and `ABorrowedSpeedHidesNoNewJamOfTheCars`. For the other side, `AJamOfMotorbikesAloneIsKept`.

**Cost.** Such an owner reads the cars' speeds twice. If motorbikes joined a jam of the cars only after their checkpoint, it ends for them when it does for cars.
By the code, a borrowed jam still passes for their own, for 100 s, if the cars' seals have lost it by then or cannot be read. That was not run.
