# The leader crashed when a query node's name came back with another role

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A query node was killed, and a traffic node started at once with its name and address. The leader died
of SIGSEGV.

**Cause.** The member kept its regions while its role changed, so the planner met a holder that was no query node.

**Fix.** A member whose role has changed counts as dead at the next roll call, and then as a newcomer. A restart in the same
role moves no regions, as before.

**Tests.** `tests/cluster/odd_reports_test.cc`, which also sends the controller seeded random reports.
