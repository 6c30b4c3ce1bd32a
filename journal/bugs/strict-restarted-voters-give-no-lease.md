# Query nodes that have just restarted give each other no lease

Status: fixed by [votes that outlast a restart](../lasting-votes.md) for query nodes whose anchor outlasts the restart. The units and the chart keep it in memory, so after a reboot it [stays, to keep a restore safe](../lasting-votes.md#restored-machines). Found by a tester (a model) in the check of the promises: seed 93000 breaks L7, B11 and R5.

**Seen.** Every node was killed, and 2 to 3 s after their start the ingest nodes were lost. All query nodes ran, and some calls with no floor were answered. From 2 s later, all were refused until the ingest nodes were back. L7 promises a minute.

**Cause.** By reading: the manifest in service still names the killed runs as voters, and a new run does not vote for its former one.

**Test.** `ServiceStory.TheyGoOnThoughTheyHaveJustRestarted`.
`RebootedQueryNodes.GoOnWithEveryIngestNodeDown` is the expected failure for a reboot.

**Weighed on paper for 0.11.1:** letting the ingest nodes seat a new life in place of the last at its URL, with no switch. But a switch needs the consent of only one query voter, and the last life may have given it, or said farewell, to an ingest node that is now away.
Every later switch would also have to stop the new life, which no manifest names. So most ingest nodes would need the change on their disks, in order with their promises. That is what a manifest and its switch are, so no code was written.
