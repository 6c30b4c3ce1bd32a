# A call that was too late to be sent said that no node was up

Status: fixed. Found by a tester (a model) while running the tests with threads that wake up to 150 ms late.

**Seen.** `Client.GivesUpAtItsDeadline` failed in three such runs. Its call, with a deadline of 50 ms, ended with `unavailable`
and "no node that could answer this call is known to be up", though the node was up.

**Cause.** The client's thread got to the call only after its deadline. The balancer then tried no node, and took that for knowing none.

**Fix.** Such a call ends with `deadline_exceeded`, and says that it was never sent. A batch or a change gets the same words but keeps
`unavailable`, since the other code would say that it may have been stored.

**Test.** `Split.AQueryWhoseDeadlinePassedBeforeItWasSentBlamesNoNode`.

**Cost.** A node that gets to passing a query on only after the query's deadline answers 504 where it answered 503.
