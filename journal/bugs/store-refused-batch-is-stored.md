# A batch that was stored was reported as refused

Status: fixed. Found by a tester (a model) while testing 0.5.0.

One ingest node stored a batch or an override and answered `deadline_exceeded`. `Balancer` tried again, and each later
`unavailable` replaced that error. The Python client did the same.

A call that writes now fails with `deadline_exceeded` if any attempt timed out, was broken off or is still unanswered.
Only `invalid_argument` stands, since every node would give it. The transport marks a connection that broke under a
call, so that a node which is simply down leaves nothing open.

Tests: `Split.ALaterRefusalDoesNotHideThatABatchMayBeStored`, `Balancing.AWriteWhoseConnectionBreaksMayHaveBeenCarriedOut`,
and `test_a_later_refusal_does_not_hide_that_a_batch_may_be_stored` in `python_transport_test.py`.

Cost: such calls get 504 where they got 503 or 429.
