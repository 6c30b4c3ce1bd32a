# On a trunk road, a signal that the map lacks was a standstill in every cycle

Status: fixed. Found by a tester (a model) while trying [the fix for red lights](traffic-red-light-shows-as-standstill.md)
on other roads.

**How it showed.** Reds of 45 and 90 s, as at a level crossing, cost up to 563 and 1,428 s.

**Cause.** On trunk roads, as on motorways, standing cars counted at once.

**Fix.** Only motorways now have no wait.

**Test.** `PlainJams.NorDoesOneThatTheMapLacks`, and `PlainJams.AStandstillOnATrunkRoadShowsInTwoMinutes` for the other
side.

**Failed attempt.** Taking a place for a signal once two cars had stood there and driven on mended one of four scenes.
Cars that pass on green erase those spells before the next red.

**Cost.** A standstill on a trunk road shows after about 100 s. In SUMO, 2 points fewer of the moving queues show within
30 s, and as many jams within 120 s.
