# At the limit on connections, silent ones pushed out a caller that had not yet been read

Status: fixed. Found by the test suite, when `CrowdedServer.AtTheConnectionLimitNodesAndMonitoringGetIn` failed once. It is in 0.6.0 too.

**Seen.** A health check, or a caller that should have been told of the limit, was closed with no reply. On crowded cores that test failed 3 times in 2,560 runs.

**Cause.** A loop keeps 128 connections beyond the limit, and closed the one that it had started first. The lobby lets the newest in first, so a loop
that was late could start a caller and then 128 older, silent connections, all before it read any.

**Fix.** A connection whose first bytes are there when it starts is closed last for a second. With that alone the test still failed 4 times in 9,600
runs, where the caller's bytes came just after its start. So the others now go in the order in which they were accepted, and it passed 16,000 of 16,000.

That caused two new bugs, which an engineer (a model) found by reading. Callers stayed spared after their answer, so with 128 of them in a second, one whose
first bytes were late closed itself. And one that the lobby had kept waiting, as it does under TLS, was the oldest of the spared and closed itself unread.
An answered caller is now spared no longer, the spared go in the order in which they started, and the others always have 32 places.

**Tests.** `CrowdedServer.SilentConnectionsDoNotPushOutACallerThatHasNotYetBeenRead`, and the three of `FullCrowdedServer`.

**Cost.** One more system call for each connection beyond the limit. A loop keeps up to 160 of them, and not 128.
