# A gRPC call that times out can cut the other calls on its channel

Status: fixed. Found by a tester, which is a model. 0.11.0 has it too.

**Seen.** One channel of Python's gRPC 1.51 carried batches of 8 MB beside calls with deadlines of 0.5 to 10 ms. Of 181 large calls, 32 got `UNAVAILABLE`. With no short deadlines, none did.

**Cause.** The node ends the connection with "RST_STREAM: stream in idle". The client probably resets a stream whose headers it has not sent, which HTTP/2 forbids. No frames were captured.

**Fix.** nghttp2 has no option for it. So the server follows the frames' headers itself, and gives a reset of a stream that was never opened a type that nghttp2 passes over.

**Test.** `Http2.AResetOfACallThatWasNeverSentEndsNoOther`.

**Cost.** Nine bytes of each frame are read twice. That was not counted.
