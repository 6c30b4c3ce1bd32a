# A standstill faded under poor fixes that had no speed

Status: fixed. Seen in replays as a flicker, and shown on a cluster by a tester (a model) while trying standstills with other phones.
Found by a tester (a model) while testing 0.5.0.

**How it showed.** Ten standing cars with 15 m of error were free flow after about ten minutes.

**Cause.** A phone with no speed is ignored once its error seems to be over 20 m. The estimate of that error wanders, so
one car after another seemed to fall silent.

**First fix.** A car that had stood for 70 s went on being reported. Phones whose error seemed to be over 20 m from the start still
made no jam.

**Failed attempts.** Reporting such a car once it has stayed within three errors for 70 s showed those standstills. But
such phones are never sure to have passed, so cars at a kerb became a standstill of 1,400 s without end. With that mended and a wait
of 100 s, they were still one of up to 1,770 s: each was first reported as having stood for long with nobody passing.

**Fix.** Such a car is reported once it has stayed within 3.5 errors for 25 s, and only ever as standing. So it waits for 100 s in
view, like any other. It does not wear down the lead of doubtful passers, as its own place is no surer.

These are answers that missed a standstill in replays, with a fix every 4 s and five seeds. Cars at a kerb, with a passer every 45 s,
made no jam before or after.

| Error | Ten cars | Four cars |
|---|---|---|
| 18 m | 18% → 0 | 31% → 0 |
| 25 m | 100% → 0 | 100% → 7% |
| 35 m | 100% → 0 | 100% → 30% |

**Tests.** `PlainJams.AStandstillLastsUnderPoorFixesThatHaveNoSpeed` and `PlainJams.AStandstillShowsUnderEvenPoorerOnes`.

**Cost.** [False jams at a red light](traffic-red-light-under-poor-fixes.md) under such fixes rose from at most 1.5% of answers to 2.1%.
