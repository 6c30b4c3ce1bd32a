# What goes wrong in other engines, and the test of each

Each row is a complaint from another engine's tracker. Numbers are threads in Project-OSRM/osrm-backend, unless another
project is named. Folders are under `tests/`.

| Thread | Symptom | Folder | Tests |
|---|---|---|---|
| 7306, 2095 | Table and route disagree on a pair | `query`, `end_to_end` | `Engine.AnswersTheSameWhicheverRegionsANodeHolds`, `test_a_route_takes_the_matrixs_time` |
| 5220; Valhalla 5330 | Another point, or splitting the call, changes a pair | `query`, `map` | `Engine.APairHasOneAnswerWhateverElseIsAsked`, `SnapTwin.NeitherTheBatchNorTheVectorWidthChangesAPin` |
| 5828 | No route to a point just behind on a one-way road | `overlay` | `Search.GoesRoundTheBlockToAPointJustBehind` |
| 5855 | Negative values for very close points | `query` | `Street.PointsCentimetresApartAreMillisecondsApart` |
| 7086 | Legs do not add up, through an unstated U-turn rule | `query` | `Street.LegsAddUp`, `Street.ACarTurnsRoundAtAWaypointForFreeUnlessThatHasAHeading` |
| 7460, 6198 | A point snaps to a tiny disconnected piece | `map` | `Snap.AvoidsATinyIslandUnlessNothingElseIsNear`, `Snap.ARealIslandKeepsItsRoads` |
| 6093, 5260 | A roughly right heading causes a long detour | `map` | `Snap.AHeadingPicksTheDirectionUnlessItIsCrosswise`, `Snap.AWrongHeadingDoesNotSendThePinToAFarRoad` |
| 4335 | A driver on a closed road jumps, or gets no route | `overlay`, `end_to_end` | `Search.LetsADriverLeaveAClosedRoadAndNobodyEnter`, `test_a_closed_road_may_be_left_but_not_entered` |
| 6577, 2615 | Roads of zero speed get used, or crash the server | `query`, `overlay` | `Street.SaysWhichPointsAClosureCutsOff`, `Search.AnswersUpToTheLongestTime` |
| 7332 | A closure also blocks the piece next to it | `ingest` | `Overrides.AClosureTakesOneStretchInTheDirectionGiven` |
| 5444 | Rows of a speed file silently match nothing | `ingest` | `Overrides.RowsThatMatchNothingAreCountedWithTheirReason` |
| 5120 | Unclear whether partial speed files add up | `snapshot`, `ingest` | `OverrideSpeeds.PartialFilesAddUpAndTheLaterWinsWhereTheyMeet`, `PipelineTest.AnOverrideShowsWithinTenSecondsAndExpires` |
| 5703 | Updates do not show; a crash on a swap after a week | `query` | `Street.ASwapSoakAnswersFromEachSnapshotAndKeepsNoOldOne` |
| 5408 | A swap doubles all memory | `overlay` | `Customize.ReusesOnlyTheMemoryOfDroppedSnapshots`, whose snapshots share one map and one layout |
| 2617 | Two builds of one map answer differently | `prepare`, `import` | `BuildMap.GivesTheSameBytesOnAnyNumberOfThreads`, `Files.TheOrderOfObjectsAndRepeatsMakeNoDifference` |
| GraphHopper 1067 | New weights mix with old shortcuts | `query` | `Street.ASnapshotKeepsItsAnswersAfterTheNextIsMade`, `Street.StartsAgainOnASnapshotThatEveryRegionHas` |

Six of these tests were written for this list, and all six passed at once. The soak is 500 swaps of a small map, where a
week has 120,960.

## As a dispatcher, on Porto and Malta

One trip from each airport into town, on a running cluster with no probes, driven from the command line.

| Step | Result on both maps |
|---|---|
| Close by way, by nodes and by box; set a speed at a coordinate; load a speed file with a byte order mark, semicolons and decimal commas | In the route after 5.2 s at most |
| Remove each, or let one expire | The old time again, to the millisecond, within 5.2 s |
| Kill every node just after an override is acknowledged, and start again | The first answer has the speed file's time, and all three overrides are listed |

Sliema to Gozo takes 68 minutes with the ferry. Comino, which has no car ferry, is `unreachable`, and a point in the sea
is `unplaced`.

Of about 590 random pairs of points on each map, none was unreachable. A driver halfway along each longer route was then
given 4 m of GPS error and 15° of heading error:

| | Porto | Malta |
|---|---|---|
| Drivers | 529 | 474 |
| Their time is off by over 30 s | 18 | 7 |
| The same with no heading | 61 | 36 |
| `curb` picks the wrong side of a two-way road | 0 of 97 | 0 of 167 |

## Files as people save them

237 rewritings of five samples went through `probes push` and `override load`: other separators, encodings, line ends,
titles, and spellings of numbers and times. One kind was misread in silence: an accuracy of `"1,200"` became 1.2 m.
Refusing every comma before three digits would also refuse a latitude of `41,150`. So a number is refused only if
another number in its row uses the other mark. A spreadsheet's row of totals is read as a probe, whose time is then in
the year 2198.
