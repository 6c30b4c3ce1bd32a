# Lessons rescaled the hours of a week that had lost its roads

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** A live week lost its roads' blob, and heard another day. A free road was then forecast at 0.40 times free flow, unmarked, against 0.65 with no loss.

**Cause.** By reading: the flow's mean began again from the first roads heard, and all the kept hours were scaled as it moved.

**Fix.** [That scaling](week-fleet-on-other-roads-skews-flow.md) was undone, so its own bug is open again.

**Test.** None, as the code is gone.
