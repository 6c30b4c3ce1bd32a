# A roll-back marked a sound week as damaged

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** A new map cut a region in two, and the files were imported again with one more. After a roll-back every departure was degraded, and no import ended that.

**Cause.** The half that had inherited no table learned the same sources for its own roads. The roll-back took any table whose sources overlapped the former week's for a repeat after a loss, and called it broken. Had the sources been equal, it would have dropped that table in silence.

**Fix.** A table is a repeat only if it also has roads of the former table that it overlaps. Each region's tables are judged before they are joined.

**Tests.** `JoinedWeek.ARollBackTellsTheSameFileOnOtherRoadsFromARepeat`.

**Cost.** A roll-back carries such a table twice.
