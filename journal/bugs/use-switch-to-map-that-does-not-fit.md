# A switch to a map that did not fit said "loading" for ever

Status: fixed. Found by a tester (a model) while switching maps under `--max-segments`.

**How it showed.** `map switch` and `status` said that query nodes were loading a region that none had room for. The old map was served.

**Cause.** A region with no holder counted as loading.

**Fix.** Both say that there is no room, and what to do. The switch stays wanted, so it goes through once there is room.

**Test.** `Switching.SaysSoIfTheNewMapDoesNotFit`, which failed without the fix.

**Cost.** None.
