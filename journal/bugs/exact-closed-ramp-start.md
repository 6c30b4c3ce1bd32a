# A driver just inside a closed ramp was put on a street nearby

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A driver 20 m into a closed ramp started on a street that the motorway does not touch, 25 s from a pickup that was 628 s
away. The junction behind was snapped again as an address, and addresses avoid motorways. A moved pickup could leave a
bridge in the same way.

Nothing is snapped twice now. `junction_behind` follows the map's turns back, for up to 25 m and over several segments,
and gives the ways that the car came by and their open turns. A moved pickup keeps the road that was found for it. A
driver at the very end of a closed road also keeps every open turn, where a heading had left only the way straight on.

The audit had stopped judging points that a closure bars. It now holds a driver to its own road or a junction that roads
join to it, and a pickup to passing no open road.

Tests: `Placing.ADriverJustInsideAClosedRampStartsOnTheMotorway`, `Placing.APickupThatIsMovedOntoABridgeStaysOnIt` and
`Placing.ADriverAtTheEndOfAClosedRoadMayTakeAnyTurn`.
