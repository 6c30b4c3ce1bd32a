# After an outage, the next map's owners held up the served map's

Status: partly fixed. Found by a tester (a model) in the check of the promises: seed 93000 broke L6, at `--degraded-after 40`.

**Seen.** In a roll-back, five minutes after a burst, the leader and the ingest majority were away for 17 s. A traffic node with one thread then started regions of both maps at once, which took up to 14 s each. Answers were degraded until 21 s after the fault.

**Cause.** The served map came first only after a power cut: in the leader's first 20 s, while ages were unknown.

**Fix.** A leader orders no first seals of the next map while a region of the served one is over a period and 7 s behind. It waits for at most 20 s from when it noticed that, as a switch can be the way out of a map that cannot be sealed.

**Measured.** With that seed, answers had traffic from after the fault 21 and 19 s later without the fix, and 6 s later with it, in one run each. With a frozen leader and killed traffic nodes there was no gain: 5, 10 and 16 s without, and 6, 10 and 15 s with it.

**What stays.** A leader that has already ordered those seals goes on with them. A lag may then come of the switch itself, whose end is the quickest cure, and snapshots that repeat for the next map's sake would make one too.

**Tests.** `PowerCutInASwitch.OfTheLeaderAndTheOwnersAloneHasTheNextMapWaitToo`, and `MapSwitch.ItIsAWayOutOfAMapWhoseSealsHaveJustStopped` for the limit.

**Cost.** A switch can begin up to 20 s later, or go on that much later under a new leader, if a region has just fallen behind.
