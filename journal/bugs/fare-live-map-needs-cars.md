# The live map answered no click on a map without cars

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** With `--profiles motorbike,bicycle`, each click was refused for its profile.

**Cause.** The page drew the first profile, but named none in its calls.

**Fix.** The node tells the page which profile it draws.

**Test.** `PageWithoutCars` in `live_map_test.py`.

**Cost.** None.
