# 1,000 timeouts broke a gRPC channel

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A client resets each call that times out. By default nghttp2 ends a connection after a burst of 1,000 resets, and the channel's
other calls then failed with `INTERNAL`.

That limit is lifted. A flood of resets still gains nothing, because a cancelled call counts against its connection's 8,192
until its handler answers, and against the memory limits until it is let go.

Test: `Http2.ManyCancelledCallsCostTheOthersNothing`.
