# One query node's restart in a stopped store had the others refuse calls

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** The store had [stopped during a staging](core2-store-stopped-while-staging-refuses-calls.md). Within 10 s of one query node's restart, the other two gave 503 to every plain call.

**Cause.** `last-snapshot` named the snapshot being staged, and the members took that for one that had been in service. They grant [nothing older](refix-stopped-store-turns-answers-back.md).

**Fix.** The file has the last switch too. A restarted node names its target until it hears that others know it, and then names that switch. The members go by the latest word of each life.
Keeping only the switch was weighed on paper: a store that had lost only the target would no longer stop.

**Tests.** `SeatStory.ARestartedQueryNodeEndsAStoppedStoresGrantsOnlyIfItKnewALaterSwitch`, and `test_a_query_nodes_folder_names_its_last_switch`. The cases of the three earlier fixes still pass.

**Cost.** The file is written twice for each snapshot. No answer waits for that, so a disk that takes longer than a switch's 1.5 s can leave it behind.
A life that ends before it hears any reply has named only its target, so calls are then refused until the store goes on.
