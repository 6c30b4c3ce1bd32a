# A cautious node served alone from an old image

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** With `--cautious-restart`, a machine was rolled back to an image from just after a salvage, when its node was the only member. It served alone, and fresh answers drove over a confirmed closure.

**Cause.** `are_seeds_accounted_for` counted every seed that a trusted disk had ever known, and the option left the disk trusted.

**Fix.** With the option, the seeds are counted as for a copy: only voters and nodes that answer.

**Tests.** `DiskStory.AnImageFromWhenTheNodeWasAloneWaitsIfItRestartsCautiously`.

**Cost.** A cautious node that really is the only member restarts only once the others are up, or are taken out of its `--ingest`. Its status says so.
