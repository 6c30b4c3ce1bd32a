# A contraflow tag bars a street's own direction

Status: fixed. Found by a tester (a model).

**Seen.** With `psv=opposite` or `bicycle=opposite`, taxis or bicycles went 2.4 km round a one-way street of 200 m.

**Cause.** The value was unknown, and so counted as `private`.

**Fix.** For a vehicle that can have a contraflow, any value that starts with `opposite` gives access.

**Test.** `Profiles.AContraflowTagLeavesAStreetOpenToThroughTraffic`. My first test passed without the fix, as a private street can still be driven from its own end.

**Cost and wrong turns.** The map must be built again.
