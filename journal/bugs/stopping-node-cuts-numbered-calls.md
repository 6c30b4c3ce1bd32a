# A stopping node cuts calls that carry `Kestrel-Call`

Status: fixed. Found by a tester (a model), with real processes of 0.11.0.

**Seen.** Sixteen senders pushed to an ingest node over kept HTTP/1.1 connections, and the node got SIGTERM. Each of the 8 that sent the documented header `Kestrel-Call` had a push that got no reply, so it could not tell whether that was stored. The other 8 got `Connection: close` and lost nothing. The runbook says that a stopping node finishes its calls.

**Cause.** The header marks the session as `multiplexed`, which the node takes to mean its own client library, and that tries again. So `Http1Server::issue_ticket` never tells the caller to move, and `Server::finish_plain_calls` does not wait for it.

**Fix.** Kestrel's own transport names itself in the `User-Agent` of a connection's first request. Every other caller is told to move and is waited for, whether or not it numbers its calls.

**Tests.** `HttpTest.ALeavingNodeWaitsForANumberedCallAndSendsItsCallerAway`, and `numbered_calls_test.py`, which was an expected failure.

**Cost.** Programs of 0.11.0 do not name themselves, so a stopping node sends them away too, and waits for their open calls. They already obey `Connection: close`.
