# A burst during a map switch aged a live feed for ten seconds

Status: open. Found by a tester (a model) in [the check of the promises](../audit.md#checking-the-promises-for-080), once, with `--seed 4201 --seconds 300`.

**Seen.** A burst came with an old disk and a switch, 4 s after all ingest nodes had been down. The new map's first snapshot gave downtown its right age. The next two dated it
from the burst again, so its age jumped from about 8 s to 35 s, and reached 45 s. It was right 34 s after the burst, where the promise is 20 s. No time was wrong.

**Cause.** Not traced. Whether 0.7.0 does the same is not known. Another seed with a burst in a switch broke nothing.

**Test.** None shows it. One region's tracker kept the age under 2 s in 24 trials, with the switch before, in or after a burst, inside the region or at its edge, and with or without a restart.
So it may take two regions that share a square.
