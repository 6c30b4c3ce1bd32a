# A slow switch started again without end

Status: fixed. Found by a tester (a model).

**Seen.** With probes kept for 2 s and a region of 5 million segments, a switch had not ended after 150 s and 28 fresh starts.

**Cause.** Probes were trimmed by the served map's checkpoints alone, while the next map's owners were still carrying traffic over.

**Fix.** In a switch, each manifest also holds the probes since each next region's first request, or since its latest seal.

**Test.** `MapSwitch.ProbesAreKeptForARegionOfTheNextMapThatHasYetToSeal`.

**Cost.** Up to two minutes of probes on the ingest nodes' disks, which is the store's bound for any replay. An owner that starts more slowly still needs a longer `--probe-history`. A new leader begins its hold afresh.

`SlowStartInASwitch.OfOverTwoMinutesLetsItEnd` is the expected failure for the slower owner.
