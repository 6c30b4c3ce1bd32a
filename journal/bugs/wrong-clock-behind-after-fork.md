# After a fork beside a slow clock, snapshot ids go back and a removed override returns

Status: open. Found by a model while it fixed [ids that moved ahead](wrong-clock-moves-ids-ahead.md).

**Seen.** In the simulation. A node starts from [a volume's snapshot](store-old-disk-loses-override.md) that is over three minutes old, with a
peer whose clock is two minutes behind. The query node restarts too. New snapshots get ids below the lost side's. An override that is
removed through the slow node comes back with the third node. With right clocks neither happens.

**Cause.** Only the calendar lifts ids and versions above those of the lost side. Of two clocks that are far apart the earlier counts, unless
the last id shows it to be behind, and the last id of so old a disk does not. Going by the later clock would move ids ahead for good.

**Test.** `Forks.NorDoesOneThatIsBehindByLessThanTheAgeOfTheDisk` has an expected failure for each of the two.
