# After a fork beside a slow clock, snapshot ids go back and a removed override returns

Status: fixed for overrides. For ids it is fixed while any query node has kept running, and otherwise impossible. Found by a model while it fixed [ids that moved ahead](wrong-clock-moves-ids-ahead.md).

**Seen.** In the simulation. A node starts from [a volume's snapshot](store-old-disk-loses-override.md) that is over three minutes old, with a
peer whose clock is two minutes behind. The query node restarts too. New snapshots get ids below the lost side's. An override that is
removed through the slow node comes back with the third node. With right clocks neither happens.

**Cause.** Only the calendar lifts ids and versions above those of the lost side. Of two clocks that are far apart the earlier counted, unless
the last id showed it to be behind, and the last id of so old a disk does not.

**Fix.** Versions follow the later clock, so the removal wins. A query node that names a lost id [stops the store](../lost-data.md), and ids then go on above it.
Up to 0.8.0 probes and other machines' clocks chose between the two clocks, which [was a guess](../clocks.md): if they shared a clock that was ahead, ids followed it.

**What stays.** With no query node that names a lost id, two nodes whose clocks say T and T + X cannot do better. They may be the side after a fork with
a clock that is X behind, and must then draw ids above T + X. Or they may be the side that a fork will lose, with a clock that is X ahead, and must
then stay at T, where the other side will go on. Both begin with two nodes starting from disks that look idle.

**Tests.** `Forks.AClockThatIsBehindLetsNoEarlierChangeWin`, and `AClockThatIsBehindTurnsNoIdBack`, with an expected failure for what stays. Answers are degraded in that case.

**Since 0.11.0.** With an [anchor](../anchor-and-eras.md) there is no fork, and so no id goes back. What stays needs a machine that is rolled back whole. Test: `AnchoredVolume.LosesNoOverrideAndTurnsNoIdBackBesideASlowClock`.
