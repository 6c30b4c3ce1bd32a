# Idle connections stopped the store

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A node accepted 32,768 connections whatever its limit on open files, so under Linux's default of 4,096 idle connections left
the store none.

The connection limit now follows from the file limit, and the log says when it is lowered. An eighth of the files, and at
least 1,024 or half, are kept for the store and for calls to other nodes. At the limit, a caller with a token takes the place
of the oldest connection that has shown none.

Cost: 4,096 files allow 2,304 connections.

Tests: `test_idle_connections_leave_a_node_its_files` in `callers_test.py`, and
`Strangers.AtTheLimitOneGivesItsPlaceToACallerWithAToken`.
