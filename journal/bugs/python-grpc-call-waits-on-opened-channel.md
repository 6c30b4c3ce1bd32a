# A lone call from Python's gRPC waits on a channel that has opened again

Status: open. a4623a82 hangs under the same stalls. Found while tracing a failure of `shut_channels_test`.

**Seen.** That test failed once on a crowded machine: Node.js's last call was refused. The node's log showed a stall of 304 ms two seconds before. 24 runs each of a4623a82 and of the new program passed.
With the node stopped for about a second around the test's end, that refusal came in 2 of 8 runs of the old program and 3 of 12 of the new. The callers' 150 calls in flight overload a stalled node anew, so the test's premise was wrong.

With those stalls, the Python client's last call also hung, in up to half of the runs. The frames of one such run were read.

| Seconds | Frame |
|---|---|
| −0.09 | The node allows no streams, and the client acknowledges that |
| 0.47 | The node allows 8,192 again. The client is idle, and reads nothing |
| 0.53 | The client is given a call, reads the new limit, and acknowledges it. It never sends the call |

**Cause.** By those frames, gRPC 1.51 for Python does not start a waiting call when the limit on streams rises. The next call on the channel starts it. So a caller with one call at a time loses one, at its deadline, if its channel was shut when it fell idle.

**Not tried.** Other versions of gRPC, and whether any frame from the node would wake it.

**The test** now ends its floods and waits for calm before the last calls. Only if a stall has shut Python's channel again does that caller first make one short call, so this bug has no test.
A first version made that call always, which a second reader found less strict. With it, and stalls that went on through the last calls, none of 8 runs hung, but 3 were still refused, as is right for a node that gets no CPU.
