# Departures that had timed out kept their snapshots

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** At 20 M segments a node grew from 6 to 19 GB in 40 s.

**Cause.** Wishes and queued parts kept a whole live snapshot past their deadline, behind a [queue that was stuck](metric-wide-call-stalls-all-metrics.md).

**Fix.** A wish ends at its deadline, and takes out of the queue what no other waits for.

**Tests.** Those of the stuck queue. Only the tester's case measures the memory.

**Cost.** A part that every caller has given up is not made.
