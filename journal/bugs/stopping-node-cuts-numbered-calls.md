# A stopping node cuts calls that carry `Kestrel-Call`

Status: open. Found by a tester (a model), with real processes of 0.11.0.

**Seen.** Sixteen senders pushed to an ingest node over kept HTTP/1.1 connections, and the node got SIGTERM. Each of the 8 that sent the documented header `Kestrel-Call` had a push that got no reply, so it could not tell whether that was stored. The other 8 got `Connection: close` and lost nothing. The runbook says that a stopping node finishes its calls.

**Cause.** The header marks the session as `multiplexed`, which the node takes to mean its own client library, and that tries again. So `Http1Server::issue_ticket` never tells the caller to move, and `Server::finish_plain_calls` does not wait for it.

**Why it stays.** No fix was tried.

**Test.** `numbered_calls_test.py` is expected to fail. It shows that a stopping node tells a plain caller to move, and not one with the header. It leaves out the cut itself, which is a race with the node's exit, so a fix needs a test of the wait too.
