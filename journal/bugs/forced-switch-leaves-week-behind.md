# A forced switch left the week behind if only the leader lacked the served map

Status: fixed in 0.11.1. Found by a model from reading the code, and then shown in the simulation.

**Seen.** A node that lacked the served map became the leader during a forced switch. The new map had no learned week, though other nodes had the old one.

**Cause.** The leader works out which regions overlap. Without the served map, it took a forced switch for one from a map that is lost.

**Fix.** It does that only if no live node has the map. Otherwise it waits until it has fetched it, or another node leads.

**Cost.** No snapshot comes meanwhile, as in a switch that is not forced.

**Test.** `WeekInSwitch.ItOutlastsAForcedSwitchUnderALeaderThatLacksTheServedMap`.
