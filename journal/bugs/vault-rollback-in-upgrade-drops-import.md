# A roll-back in an upgrade dropped an import

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** While one query node still ran 0.10.0, `map rollback` succeeded, and a week that had been imported since the switch was gone: a trip of 511 s took 116 s, not degraded.

**Cause.** Below level 3, `WeekKeeper::inherit` returned the map's former week as it was, and never added the served map's.

**Fix.** One rule has replaced both exceptions. Below level 3, a change of maps waits while the served map has a week, unless it is forced and that week cannot be read.

**Tests.** `OldWeek.NoSwitchOrRollBackInAnUpgradeLeavesItBehindUnlessItIsForcedAndUnreadable`. `OldWeek.ItGoesToANewMapAndComesBack*` had expected the loss in a roll-back, and now expects the former week only where the served map has none.

**Cost.** In an upgrade from 0.10.0, a cluster with a week can neither switch nor roll back on upgraded owners until its last node is upgraded.
