# After a power cut, `map switch` said that a map was served which was not

Status: fixed. Found by a tester (a model) while switching maps under random faults.

**Seen.** Every node died while the command waited. One host came back, and the command exited with 0. Calls got the old map for 9 s more.

**Cause.** A leader that has heard no snapshot names its own `--map` as the cluster's. If that was the target, as after the file was
replaced or in a switch back to the first map, the command took the switch for done. `map stage` and `status` did likewise.

**Fix.** The commands ignore a status that rests on an older snapshot than they saw before their order. `status` names no map until it
has a snapshot.

**Tests.** `ThroughAPowerCut` in `tests/end_to_end/map_switch_test.py`, and `StatusText.NamesNoMapUntilASnapshotDoes`.

**Cost.** None.
