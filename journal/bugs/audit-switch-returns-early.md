# `map switch` returned while calls still got the old map

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A leader with no earlier view took the committed map for the served one. The status now names the previous map until a
snapshot from the switch is in service, and such a leader keeps the previous map placed if any node has described it.

Test: `Switching.ALeaderThatStartsBeforeTheFirstSnapshotIsInServiceKnowsThatTheOldMapIsServed`.
