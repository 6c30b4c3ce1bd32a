# Cars used a road with `access=designated` and `bus=designated`

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A tiny map.

**Cause.** `designated` always counted as open to cars.

**Fix.** On the key `access`, it closes the road if another key names for whom: buses, taxis, emergency vehicles,
walkers, cyclists or riders. A key for cars still opens it.

**Tests.** `Ways.ThoseDesignatedForOthersAreClosed`.

**Cost.** Maps must be built again.
