# One query node's restart in a stopped store had the others refuse calls

Status: open. Found by a tester (a model), in a fix that was never released.

**Seen.** The store had [stopped during a staging](core2-store-stopped-while-staging-refuses-calls.md). Within 10 s of one query node's restart, the other two gave 503 to every plain call.

**Cause.** `last-snapshot` named the snapshot being staged, and the members took that for one that had been in service. They grant [nothing older](refix-stopped-store-turns-answers-back.md).

**Tried, and undone.** The file also had the last switch, which a restarted node named once others knew its target (42e46f61). But no answer waits for that file, so [answers could go back](calls-quick-crash-turns-answers-back.md), which is worse.
A sound form would have each switch wait for the query nodes' disks.

**Test.** `SeatStory.ARestartedQueryNodeThatWasOnlyStagingEndsNoGrantsOfAStoppedStore`, an expected failure.
