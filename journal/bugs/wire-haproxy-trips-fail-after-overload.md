# Behind HAProxy, trips went on failing after an overload

Status: fixed. Found by a tester (a model) while overloading gRPC callers behind HAProxy. 0.6.0 has it.

**Seen.** 200 gRPC clients made 1,450 calls a second, and 40 times as many for 10 s. For the 50 s that were watched after that, 1% to 36% of trips and
routes got HAProxy's own 504, each after 150 ms. A restart of the query nodes ended it.

**Cause.** An HTTP/2 connection starts with a window of 65,535 bytes. HAProxy 2.6 widens it on the first body that it takes, and gives nothing back for
a body on a stream that it has reset. In an overload, all of a new connection's first answers can come just after their tries have timed out. The
window then stays at zero: the node can send headers but no body, and HAProxy cannot repeat a call that has had a header. A probe in the nodes showed
three connections with no window from the overload to the end of the run.

0.5.0 recovered in the two runs that were made. The likely reason is that it ended any connection after 1,000 resets, which also failed the calls on it.

**Fix.** If a caller resets a stream while the connection's window is shut, and has not opened it 250 ms later, the node sends a GOAWAY. Calls under way
stay, in case the caller is only late. A caller that is in the middle of an answer is taken for a slow reader, and gets none. In the same case no call
failed later than 5 s after the overload.

Taking `wait-for-body` out of HAProxy's settings hid the 504s, but that line keeps a time-out from cutting an answer short.

**Tests.** `Http2.ACallerThatKeepsTheWindowOfCancelledCallsIsToldToGoAway`. `Http2.ACallerThatGivesBackItsWindowOrReadsSlowlyMayStay` holds the opposite case.

**Cost.** Calls that reach such a connection before the GOAWAY still fail, when their try times out. A caller that takes over 250 ms to give back the
window of a cancelled call has to connect again.
