# The longer period never begins under a high rate of probes

Status: fixed. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** With `--calm-period 15`, no fault and no order, snapshots stayed 5 s apart while 930,000 probes a second went into one ingest node's log. The log gave no reason. With the same probes spread over three logs, they were 15 s apart. At 660,000 a second in a log, one run of two lost the longer period.

**Cause.** `ClosureWatch::look` read one page of the logs twice a second, and orders lie there among the probes. A page spans 4 or 8 MiB of each log, so the looks gained little or nothing on 11 to 15 MB a second. While more was left to read, the leader took that for news, and ended its rest without a word. A closure's early round waited for the same looks. Every round's own search for orders, and every change of an override, read all the probes since the last snapshot too, mostly from the disk.

**Fix.** The index was there already: for each quarter of a second, a log counts the bytes of each region, to measure backlogs. A read now passes over the stretches that have nothing for it, so finding orders costs one page for each stretch that has one. A look that leaves more goes on at once. Every end of a rest is logged, each reason at most once a minute.

**Test.** `RareRegion.OneReadPassesAnyAmountOfOtherBatches` and its neighbour, and `Rest.TheLogSaysWhyOneEnds`.

On real processes, with 840,000 probes a second in one log, snapshots came 4.2 to 5.8 s apart before, and 14.3 to 16.4 s after, with one extra. That is one run of each. The tester's own case sends more, and in two tries its control failed on a crowded machine. A closure's early round was not timed at that rate.

**Cost.** None was found. No format or protocol changes.
