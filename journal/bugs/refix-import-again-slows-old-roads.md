# Importing again for new roads slowed the old ones

Status: fixed. Found by a tester (a model).

**Seen.** With eight new lanes at 6 km/h, an unchanged street went from 119 s to 181 s.

**Cause.** The fix of [ops-import-again-skips-new-roads](ops-import-again-skips-new-roads.md) offers the new roads' hours alone. They were merged by minutes, which saturate, but are read as multiples of the roads' mean, which goes by passages.

**Fix.** `join_week` blends the hours as multiples of each side's mean, by the time driven on each side's roads.

Any two files that covered different roads of one square skewed each other too. `join_week` would not do there, as it would flatten a file of mornings and one of evenings.
`add_week` measures each side's roads by the joint means, so files of the same roads add up as before.

**Tests.** `JoinedWeek.OldRoadsKeepTheirPacesWhenAFileIsImportedAgainForNewOnes`, `TwoFilesOfDifferentRoadsLeaveEachItsPace`, `TwoFilesOfDifferentHoursLeaveEachItsPace`.

**Cost.** Three passes over the region's roads for each import. An owner of 0.9.0 still merges by minutes, so import again only after an upgrade has ended.
