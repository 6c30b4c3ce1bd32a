# A repeated `map switch` through a cut-off host switched back to the old map

Status: fixed. Found by a tester (a model) while repeating commands across a cut.

**Seen.** The command was repeated at a host that had missed the last staging and switch. When the cut healed, it exited 0, and the cluster
went back to the map before.

**Cause.** The command takes the map from a status, which that host gave from an old snapshot. The ingest node accepted any switch to the
served or the previous map.

**Fix.** A new switch must name the map that was staged last, as read from a majority. Otherwise it fails with `failed_precondition`.

**Test.** `LateChanges.ASwitchToAMapThatIsNoLongerTheStagedOneIsRefused`.

**Cost.** Such a command has to be run again.
