# A row for a busway reopened the closed street beside it

Status: fixed where the map has the busway. Found by a tester (a model). 0.9.0 has it too.

**Seen.** A speed file had a 0 for each piece of a bent street, and then 40 km/h for a busway straight between its ends. Cars drove through the street, in 128 s where the detour takes 455 s.

**Cause.** The busway's two nodes also name the street by its junctions, and the later row won.

**Fix.** Where a way of any profile leads straight between a row's nodes, the row reopens no piece of a road that goes round by further nodes.

**Test.** `ProfileRoads.ARowForAShortcutDoesNotReopenTheStreetBesideIt`.

**Cost.** Within one file, such a street is reopened only by the nodes that closed it, or piece by piece. In a file with a 0, a row that skips nodes is looked up again.

**What stays.** If no profile of the map or the override has the straight way, the row can only mean the street, and reopens it. An open street [takes the row's speed](sender-cars-file-slows-taxi-road.md).

**Settled.** A 0 now wins over every row for other nodes, in any order, so a path's row reopens nothing, also where the map lacks the path. The seeded test is in [the other bug's file](sender-cars-file-slows-taxi-road.md).
