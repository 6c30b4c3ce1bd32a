# Query nodes that were stopped cleanly and came back at other addresses froze all answers

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** All query nodes got SIGTERM, and new ones started elsewhere. Answers stayed on one snapshot.

**Cause.** A node that left never said that it had stopped granting, so every later switch waited for it.

**Fix.** A query node that is told to stop resigns at once if it holds a lease from the ingest nodes, and else as its
last act. Its notes say so, and the next manifest records it. Resigning early matters when the whole cluster stops
together, since the ingest nodes are then still there to store it. An ingest node resigns as its last act.

**Cost.** A query node waits up to 5 s for that record before it exits, and usually about 1 s less its `--stop-delay`. An
ingest node takes 0.25 s longer to stop. From a voter's resignation to the next switch, about 3 s, the query nodes could
not go on without the ingest majority.

**Tests.** `ServiceStory.QueryNodesThatLeftAreReplacedAfterAFullStop` and
`test_voters_say_that_they_are_gone_as_they_leave`.
