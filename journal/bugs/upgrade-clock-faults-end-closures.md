# In an upgrade, a leap or a step of the clocks ended closures

Status: fixed. Found by a tester (a model) with real processes, in a fix that was not yet released.

**Seen.** With one ingest node upgraded, the boot clock of one old node leapt two hours. A closure of an hour was gone once a new node led. And if the clocks stepped back under a new leader and were put right under an old one, the closure ended at once.

**Cause.** [The new lifetimes](../override-lifetimes.md) applied from level 3. Nodes of 0.11.0 follow the highest boot clock, so the cluster's time could leap. And their leaders end overrides by the date, which the new leader had moved back with the clocks.

**Fix.** Below level 4, all of an override's time counts as downtime, which only the calendar vouches for. Its date is never put before the one that it was set with.
Using 0.11.0's rules below level 4 would have needed their code back, and brought their bugs back for upgrades.

**Cost.** After a step back of the clocks, an override ends later by as much as it has lived in an upgrade, or by the step if that is less.

**Tests.** `LeaptTime.InAnUpgradeEndsNoClosure` and `CalendarSteps.InAnUpgradeLeaveNoEarlierDateToALeaderOfTheLastRelease`.
