# Fast clocks at a restart end a closure for good

Status: fixed. Found by a tester (a model).

**Seen.** A bridge was closed for an hour. All nodes restarted with clocks two hours ahead, which were put right 12 s later. The closure never came back.

**Cause.** An override that the calendar ended was kept aside until its end by the cluster's time. After a restart of all ingest nodes, that time advances by what the calendar says.

**Fix.** It is now kept until it has had its time [with no downtime counted](../override-lifetimes.md), which also gives the cost. `Lifetimes.NoStepOfTheClocksShortensAClosure` shows it.

**The same mistake elsewhere.** Any lost blob dropped all the overrides that were kept aside, and the rescue after a fork did not carry them. Both now treat them like the others.
