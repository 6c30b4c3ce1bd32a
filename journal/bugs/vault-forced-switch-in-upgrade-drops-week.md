# A forced switch in an upgrade dropped the week

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** While one query node still ran 0.10.0, `map switch --force` succeeded at once and dropped a sound week: a trip of 359 s took 102 s.

**Cause.** Below level 3, `WeekKeeper::inherit` left the week behind in every forced switch, whatever that was forced for.

**Fix.** One rule has replaced both exceptions. Below level 3, a change of maps waits while the served map has a week, unless it is forced and that week cannot be read.

**Tests.** `OldWeek.NoSwitchOrRollBackInAnUpgradeLeavesItBehindUnlessItIsForcedAndUnreadable`. `OldWeek.ItGoesToANewMapAndComesBack*` had expected the loss in a roll-back, and now expects the former week only where the served map has none.

**Cost.** In an upgrade from 0.10.0, a cluster with a week can neither switch nor roll back on upgraded owners until its last node is upgraded.
