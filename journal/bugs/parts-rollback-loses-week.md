# A roll-back did not bring back the week of roads that the bad map lacked

Status: fixed. Found by a tester (a model).

**Seen.** A suburb's departure took 773 s before a map without it, and 253 s after the roll-back. Importing again changed nothing.

**Cause.** A roll-back inherited only from the bad map, and nothing kept the old map's weeks.

**Fix.** From feature level 2 on, manifests keep the previous map's last weeks. They make up the weight that each road and hour has lost, so what was learned meanwhile stays. For the import, see [ops-import-again-skips-new-roads](ops-import-again-skips-new-roads.md).

**Test.** `CarriedWeek.ARollBackBringsBackTheRoadsThatTheOtherMapLacked`, and `test_a_roll_back_brings_back_the_week_of_roads_that_a_map_lacked` in `history_test.py`.

**Cost.** The store holds two maps' weeks. Like the previous map, its week is in no backup.
