# One caller's refusal was delivered to others

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A node passed on a call with its long query string, on a connection that other calls shared. The next node's parser failed
before it had read the call's number, and answered 400 with none. The first node gave that to the oldest call that waited.

Each step is closed. The query string is not passed on. A call whose header is too long fails before it is sent. And among
numbered calls a server sends no response without a number: it answers the earlier ones and closes. A request that had
been refused was also answered a second time if its body was malformed, and no longer is. Responses in turn from other
servers work as before.

Tests: `HttpTest.SendsNoResponseWithoutANumberAmongNumberedCalls`, `CallTest.ACallWithALongHeaderFailsAlone` and
`HttpTest.AnswersARefusedRequestOnceEvenIfItsBodyIsMalformed`.
