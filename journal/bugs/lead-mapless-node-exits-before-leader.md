# A node with no map exited if it started before the ingest nodes

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A query node and a traffic node ended within a second: "there is no map, and no cluster to fetch it from".

**Cause.** The first fetch asked once. That was left so that a misspelt `--map` would fail at once.

**Fix.** The node asks again for as long as the cluster is unavailable, also if a download breaks off, and names the missing file every 30
s. A stop signal ends the wait. A refused secret still fails at once.

**Test.** `tests/end_to_end/join_test.py`. Its test that such a node exits asked for the bug, and is replaced by two: the node says what it
lacks and can be stopped, and it gets the map later.

**Cost.** A misspelt `--map` with no cluster is a repeated warning, and no longer an exit.
