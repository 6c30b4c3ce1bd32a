# Motorbikes took ferries that take no cars, and bicycles no lane on a bus road

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** `route=ferry` with only `motorcar=no` carried motorbikes. `highway=service` with `psv=designated` and `cycleway=share_busway` was shut to bicycles.

**Cause.** `is_meant_for_others` heeded only `motorcar=yes`, and no cycle lane.

**Fix.** It heeds both.

**Test.** `Profiles.EachHasItsOwnRoads`.

**Cost.** The map must be built again. A ferry for motorbikes that has `motorcar=no` also needs `motorcycle=yes`.
