# A closure by two nodes missed the path straight between them

Status: fixed. Seen once by a tester (a model), as a walked segment that a speed file of zeros left open.

**Seen.** Rows of 0 for the first two nodes of each segment of taxis and bicycles left 35 of 345,624 open in Porto, and 58 of 380,590 in San Francisco.

**Cause.** Two nodes were looked up only until some profile had a road between them. A street that also joins a path's ends hid that path. `--nodes` did the same.

**Fix.** Later profiles add any other way on which the nodes are neighbours. The street is still taken, as a file for cars may name it by its junctions. A cycleway that goes round by further nodes is not.

**Test.** `ProfileRoads.TwoNodesCloseThePathStraightBetweenThemThoughAStreetAlsoJoinsThem`.

**Cost.** Each row is looked up for every profile. An override that is stored already must be set again.

**What stays.** One of those 93 segments. Its one-way street is mapped as going to a node and straight back, and a bicycle may still be walked round it backwards. It leads nowhere.
