# After a fork beside a slow clock, snapshot ids go back and a removed override returns

Status: fixed, unless nothing in the cluster can tell the right clock. Found by a model while it fixed [ids that moved ahead](wrong-clock-moves-ids-ahead.md).

**Seen.** In the simulation. A node starts from [a volume's snapshot](store-old-disk-loses-override.md) that is over three minutes old, with a
peer whose clock is two minutes behind. The query node restarts too. New snapshots get ids below the lost side's. An override that is
removed through the slow node comes back with the third node. With right clocks neither happens.

**Cause.** Only the calendar lifts ids and versions above those of the lost side. Of two clocks that are far apart the earlier counted, unless
the last id showed it to be behind, and the last id of so old a disk does not.

**Fix.** Ids and versions follow the clock that the probes bear out, or the *witnesses*. Those are the machines that run only query and traffic
nodes, whose clocks are read during a tie, and who count only if they agree. If probes and witnesses contradict each other, the old rule holds. The
first id or version of a tie waits up to 3 s for either.

**What stays.** With no probes and no witnesses, two nodes whose clocks say T and T + X cannot do better. They may be the side after a fork with
a clock that is X behind, and must then draw ids above T + X. Or they may be the side that a fork will lose, with a clock that is X ahead, and must
then stay at T, where the other side will go on. Both begin with two nodes starting from disks that look idle.

**Test.** `Forks.NorDoesOneThatIsBehindByLessThanTheAgeOfTheDisk`, with an expected failure for what stays. The opposite cases are
`OneWrongClock.GainsNothingFromOneWitnessThatSharesIt`, `NorFromAllWitnessesAgainstTheProbes` and `NorFromNodesOnItsOwnMachine`.

**Cost.** Those 3 s. During a tie, each ingest node calls one node on every other machine twice a second. Query and traffic nodes now serve `GetTime`.
If the only probes or all the witnesses share a clock that is ahead, ids follow it.
