# A route through close waypoints took no time

Status: fixed. Found by a tester (a model), in a rule that was not yet released.

**Seen.** A route through 81 points with no heading, 10 m apart along a two-way street, had 0 m and 0 ms for 800 m. Points in the wrong order led 490 m against a one-way street.

**Cause.** A point up to 12 m behind a stop [was reached with that stop](pickup-behind-drop-off-circles-block.md). On a two-way street, a point that lies ahead is behind in the other direction, so the empty leg won. The car then left from that point, and the steps added up without limit. `verify` had the same rule, so it agreed.

**Fix.** The rule is gone from routes, tours, `via`, `Navigate`, `verify` and the fault runs' oracles. Each leg starts at the stop where the last has ended. Bounding the steps would need the last stop that was driven to as part of the search's state, which was too large a change so near a release.

**Test.** `Pairs.ATripThroughCloseWaypointsDrivesTheWholeWay`. It compares with the direct route, and so shares no rule with the code.

**Cost.** A pickup just behind a drop-off takes a drive round the block again, as in 0.11.0.
