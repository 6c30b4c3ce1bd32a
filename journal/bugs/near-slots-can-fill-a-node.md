# Near slots can take all of a full query node's memory

Status: fixed by [charging metrics before they are made](../charged-before-taken.md). The rest of this file is from before that. Found by a tester (a model) while testing forecasts.

**Seen.** A node with the budgets of 8.4 GB held 20 M segments, and got 200 matching calls a second with a departure. Its resident memory rose from 4.8 to 9.7 GB, of which it counted 4.2 GB for metrics. That includes the pages of a map of 2.3 GB.
A node with the budgets of 840 MB held 2 M segments, and got live calls too. Its anonymous memory rose from 433 to between 797 and 903 MiB, though its regions with labels fell from 28 to between 8 and 21, and changed with each snapshot.
Each is one run, with no real limit on memory, so no node was seen to be killed.

**Cause.** Near slots and kept metrics may take half of the memory, however much the held regions take. Only labels give way, and they go by the slots' bytes of the moment, which swing as forecasts change.

**Done.** They grow beyond their eighth only into what the held regions leave, and labels go by their peak of two minutes. See [one budget](../one-budget.md).

**Open.** A full node of 2 M segments with random departures still stayed 15% to 20% over its limit, pages included, in one run. The least budget for metrics is 256 MiB, whatever the node has.

**Way round.** Give a node whose matching calls have departures a quarter more memory than its segments need, or set `--metric-memory`.

**Test.** `MetricCache.FavouredMetricsGoBeyondTheBudgetOnlyIntoRoomThatTheRegionsLeave` covers what was done.
