# Behind HAProxy, a large gRPC call that was refused early got `CANCELLED`

Status: fixed. Found by a tester (a model).

**Seen.** A push of 290 kB with an old token, or of over 16 MiB, lost its code and message.

**Cause.** The node reset the stream right behind its status, and HAProxy 2.6 passed on the reset in its place.

**Fix.** A gRPC stream is reset only 250 to 500 ms after its status, if it has not ended by then. What comes meanwhile is thrown away.

**Test.** `Http2.AGrpcCallThatIsRefusedEarlyIsResetOnlyAfterAWhile`. The tester's case then gave the right code for all 60 calls.

**Cost.** A refused caller that does not stop by itself may send for that much longer. A proxy that stalls for longer can still lose the status.
