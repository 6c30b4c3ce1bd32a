# With waypoints=, OSRM's annotations repeated a node or jumped

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Legs that `waypoints=` joins were put end to end. A piece of road with such a point on it came twice, a leg of no length
added a node that was never driven to, and the short road between two junctions that count as one was missing.

`extend` now makes the cut piece whole, folds a leg of no length into its neighbour, and adds the short roads with no
length or time, so that the annotations still add up to the leg. Of 3,000 random routes on Porto through three such
points, 2,493 repeated a node and 105 jumped. Now none does.

Tests: `OsrmLeg.APointThatIsPassedThroughRepeatsNoNode`, `OsrmLeg.ALegOfNoLengthAddsNoNode` and
`OsrmLeg.NoNodeIsLeftOutWhereJunctionsCountAsOne`.
