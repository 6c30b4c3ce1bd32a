# After a clean stop, host by host, and a move to new disks, every call was refused

Status: fixed where the query nodes' folders are moved too. No release had it.

Found by a tester (a model) while moving a stopped cluster to new disks.

**How it showed.** Three hosts got SIGTERM in turn. Their folders were copied, and the hosts booted. No call without a floor
was answered until `declare-gone`.

**Cause.** The last query node was the only voter, and no ingest majority was left to record its farewell. A copy of its folder
proved nothing, since a running node's folder can be copied too.

**Fix.** Each run draws a random number, and writes it into `node.lock` as it exits. A node that finds the number there knows
that the run has ended. The file keeps the last 64.

**What stays.** If that folder is thrown away, nothing that is left knows of the farewell. That is
[the loss of every voter](service-every-voter-lost.md), which stopping the query nodes first avoids.

**Cost.** One synced write as a node exits, and 9 bytes for each voter in a note.

**Tests.** `EndOfAVoter.IsProvedByACopyThatIsMadeAfterItHasStopped` and `IsNotProvedByTheEndOfARunInACopyOfItsFolder`.
