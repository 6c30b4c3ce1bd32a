# If every voting query node is lost without notice, snapshots wait for an operator

Status: open. Found by a tester (a model) while testing 0.5.0.

**How it shows.** Every query voter is killed, and none comes back on its data folder or at its port on its machine. New
query nodes answer from the last snapshot in service, with honest ages. They refuse calls with no floor if the voters
died in the middle of a switch or most ingest nodes have restarted since, and have nothing to answer from if they start
after that snapshot has left the history. `kestrel status` names the `declare-gone` command that frees them.

The same holds if the last of them stop after the ingest majority and their folders are thrown away, and if most former
ingest nodes are killed after `members set` has changed the store, but before it returns.

**Why it stays.** Queries must go on with every ingest node down, so the query voters together may answer for ever. To
the ingest nodes and the new nodes, voters that do so beyond a cut look exactly like dead ones. Moving on would turn
answers back in that case. Only knowledge from outside the network can tell the two apart: a farewell, a lock that the
voter held, or an operator's word. All three are used.

**Test.** `ServiceStory.WithEveryVoterLostANewNodeAnswersAndTheStatusNamesTheCommandThatFreesIt`, whose first
expectation is marked as a known bug.
