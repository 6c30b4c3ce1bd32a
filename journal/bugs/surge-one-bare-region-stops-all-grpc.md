# One region with no replica stops all calls of a gRPC channel

Status: fixed. Found by a tester (a model).

**Seen.** After one of three query nodes was killed, the others failed their health checks for one bare region, and a stock channel failed all 14 calls.

**Cause.** A query node was unready while any region had no replica.

**Fix.** That holds only while a node arrives, and for the regions of other nodes only for 30 s. So `/ready` after a start still means that the map is served.

**Test.** `one_door_test.py` asks for `/ready` with a region lost. `Arriving.WaitsAWhileForARegionThatNobodyServes` keeps the start.

**Cost and wrong turns.** A script that waits for `/ready` between restarts no longer stops at a bare region that another node should hold. `status` and an alert still name it.
