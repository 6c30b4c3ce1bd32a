# A lone call from Python's gRPC waits on a channel that has opened again

Status: fixed. a4623a82 hangs under the same stalls. Found while tracing a failure of `shut_channels_test`.

**Seen.** That test failed once on a crowded machine: Node.js's last call was refused. The node's log showed a stall of 304 ms two seconds before. 24 runs each of a4623a82 and of the new program passed.
With the node stopped for about a second around the test's end, that refusal came in 2 of 8 runs of the old program and 3 of 12 of the new. The callers' 150 calls in flight overload a stalled node anew, so the test's premise was wrong.

With those stalls, the Python client's last call also hung, in up to half of the runs. The frames of one such run were read.

| Seconds | Frame |
|---|---|
| −0.09 | The node allows no streams, and the client acknowledges that |
| 0.47 | The node allows 8,192 again. The client is idle, and reads nothing |
| 0.53 | The client is given a call, reads the new limit, and acknowledges it. It never sends the call |

**Cause.** By those frames, gRPC 1.51 for Python does not start a waiting call when the limit on streams rises. The next call on the channel starts it. So a caller with one call at a time loses one, at its deadline, if its channel was shut when it fell idle.

**Fix.** If a connection has had a call from gRPC's C core, and makes none within 100 ms of being opened again, the node sends a GOAWAY. The library then takes its waiting call to a new connection by itself.

**Cost.** Such a channel reconnects after an overload. Other clients are left alone, as their reconnections would add to an overload for nothing.

**Tests.** `shut_channels_test` had made one extra call to hide this bug, and no longer does. Its new test holds back the node's opening until a lone call waits for it.
That test first hung with one channel, since a node shuts none that is alone.
