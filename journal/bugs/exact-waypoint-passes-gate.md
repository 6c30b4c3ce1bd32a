# A waypoint at a private gate let a route cut through the estate

Status: fixed.

**How it showed.** Found by a tester (a model) while trying to break the placing of waypoints. With a waypoint 4 m before a
private or shut gate, a route took 112 s through the streets behind it. From 9 m it took 280 s, by public roads.

**Cause.** The waypoint had the positions on both sides of the gate, and a stop inside a zone lets a car out at any gate.

**Fix.** `map::outside_gates` drops a waypoint's positions behind such a gate. The first attempt did so at the mouth of
every zone. On Porto that made 15 of 20,000 routes slower by over 30 s, one by 318 s because it could no longer arrive by a
service road and leave by the same. Limited to gates, it changed none of them.

**Test.** `Placing.AWaypointAtAPrivateGateLeadsNobodyThroughTheEstate`.

**Cost.** A waypoint under 6 m behind a gate counts as in front of it.
