# A map with other region borders skewed the week

Status: fixed. Found by a tester (a model).

**Seen.** Streets that share a square with a slow town went from 8 s to 13 s once their regions became one. It was so in 0.9.0 too.

**Cause.** As in [refix-import-again-slows-old-roads](refix-import-again-slows-old-roads.md), for the hours of each old region.

**Fix.** Each old region's week is carried over by itself, and then joined with `join_week`.

**Test.** `JoinedWeek.RoadsKeepTheirPacesWhenTheirRegionsBecomeOne`.

**Cost.** Four more passes over a new region's roads for each old region that it takes roads from.
