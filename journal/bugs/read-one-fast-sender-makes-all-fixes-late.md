# One fast sender makes a whole fleet's fixes late

Status: fixed. Found by a tester (a model), in a review of the code.

**Seen.** After a restart of all ingest nodes, one vendor's file or one phone's backlog with times an hour ahead degraded a prompt fleet's town, with ages of 910 to 961 s.

**Cause.** Each node counted fixes, a file counted as 64, and the node with the greatest reading won. The timeline then stored the supposed lost time as a step.

**Fix.** [Each sender counts once in the whole cluster](../no-minority-moves-the-time.md#senders). That page has the cost. `OneTime.NoOneSenderIsBelievedAgainstAFleetHoweverMuchItSends` shows it.
An earlier patch had set apart readings of under 64 fixes, which this sender passed.
