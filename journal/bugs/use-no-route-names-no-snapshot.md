# "No route" named its snapshot only in words

Status: fixed. Found by CI: `end_to_end.carry_over_test` failed once, with "answered that there is no route, but Dijkstra finds one".
A tester (a model) found the clients' part at the same time, while reading the engine.

**How it showed.** With two towns whose one bridge was closed and opened 12 times under 100 routes a second, `verify` called 5 of 6,646
right answers wrong. After the fix it was 0 of 6,594, of which 1,760 had no route. 0.5.0's code has the bug too. The record of the CI run is
gone, so that this was its cause is an inference: the message is the same, and that test closes roads under load.

**Cause.** `not_found` had its snapshot only in the message. `load` recorded the newest snapshot that it had seen instead, which is the one
before if "no route" is the first answer under a closure. For the same reason neither client library raised its floor, so a node that is
cut off then gave a route over a closed ferry, from an older snapshot, in 2 of 2 runs. After the fix that call is refused.

**Fix.** The error carries a `kestrel.v1.Snapshot` in its details, and over HTTP, OSRM's paths included, the `Kestrel-Snapshot` header.
Both libraries raise their floor by it, and leave a node that says it with no lease. `load` records it.

**Tests.** `Load.RecordsNoRouteUnderItsOwnSnapshot`, `Client.TakesTheSnapshotOfNoRouteAsItsFloor`,
`Split.CallsLeaveANodeWithNoLeaseThatFindsNoRoute` and its Python twin, and
`test_no_route_names_its_snapshot_and_raises_the_floor` in `tests/end_to_end/clients_test.py`. Each failed without the fix.

**Cost.** One more detail and header in that error. A point off the map keeps its `Unplaced` as the first detail.
