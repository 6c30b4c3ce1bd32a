# Behind nginx, gRPC pushes hung for 35 s in a rolling restart

Status: fixed. Found by a tester (a model) while restarting three query nodes in turn, under 200 small pushes a second.

**Seen.** 9 of 13,108 and 22 of 8,817 pushes failed after 35 s, and nginx marked healthy nodes as failed. A node that was cut off did the same.

**Cause.** A node that was not ready refused a call on a new connection before nginx had acknowledged its settings. nginx 1.22 then sends that
acknowledgement to the next node, which breaks the connection. This is inferred from byte counts.

**Fix.** A connection's first call waits for the acknowledgement if it has `Kestrel-If-Ready`, as a short try does. After that,
4 of 43,510 still hung, from [a second cause](wire-nginx-garbles-repeated-grpc-call.md). That was with the [short tries for pushes](wire-nginx-keeps-frozen-node.md), which are gone.
Without them, and with both causes cured, none of 32,845 failed in three runs.

**Test.** `Http2.ACallForAReadyNodeIsNotAnsweredBeforeItsCallerHasAcknowledgedTheSettings`.

**Cost.** One round trip for such a first call.
