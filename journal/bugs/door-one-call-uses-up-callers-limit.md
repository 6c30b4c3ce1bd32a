# One call through HAProxy uses up its caller's limit

Status: fixed. Found by a tester (a model).

**Seen.** A serial caller with `max_in_flight = 4` got 429 for a trip that waited for its floor, and for its next ten calls.

**Cause.** A try that HAProxy had reset kept its place until it was answered. A try that a node passed on counted on the next node too.

**Fix.** A query's place is freed when its stream is reset. A call that a node passes on does not count again.

**Test.** `Callers.ATryThatIsResetFreesItsPlaceAtOnce` and `Callers.ACallThatANodePassesOnDoesNotCountAgain`.

**Cost and wrong turns.** A call that counts takes one more allocation. A caller that resets its calls can have more of them under way than its limit, though within its share of time. The first attempt made `wait_for_lease` look for the caller, as the case's cause suggested, and changed nothing: a floor that no node has heard of is awaited in the balancer's retries. Those still go on for a trip that was reset, for up to 10 s.
