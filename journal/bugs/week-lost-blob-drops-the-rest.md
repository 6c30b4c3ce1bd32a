# One lost blob dropped a region's whole week

Status: fixed. Found by a developer (a model), in the code.

**Seen.** If every voter lacked one blob of a region's week, its owner began the week again. A week whose blobs made no sense failed every departure there.

**Cause.** The store commits no manifest that names a lost blob, and `WeekKeeper` dropped the other blobs with it. Nothing marked an unreadable week.

**Fix.** `cut_out` blanks only the lost blob, also in the weeks that are kept for a roll-back. The seal notes the damage. Departures are degraded until [its files are imported again](week-any-import-hides-damage.md), or 48 more lessons.
The week keeps its sources, so an import learns the known ones again and fills only the lost parts. Hours go to a new map with their roads, so meanwhile a switch needs `--force` if roads were lost.

From level 2 on, an owner reads once, whole, any week that it did not make. It marks one that is unreadable, which is kept and counts as no history until an import or a forced switch replaces it.

Letting a query node fall back on free flow was rejected: one snapshot would have two meanings. For that reason a node that cannot yet fetch a sound week still fails the call.

**Tests.** `WeekTest.ALostBlobCostsOnlyItsOwnPartAndDegradesDeparturesForADay`, `AWeekGoesOnWithoutAnyOfItsBlobs`, `WeekAtLevelTwo.AnUnreadableWeekDegradesDeparturesAndIsKeptUntilAnImport`,
`CarriedWeek.OnlyAForcedSwitchTakesOneThatHasLostRoadsAndItStaysDamaged`, `BorrowedWeek.ItIsDamagedOnlyWhileTheCarsIs`, and `history_test.py`.

**Cost.** A new owner decodes the whole week. A lost index takes the hours with it, as only it has their places, and an import then counts twice in the roads' weights.
