# One tuned balancer, and plain settings for nginx

## The problem

nginx checks no health, and has one time-out for a reply's header and its body. To take calls past a frozen node all the same, our settings grew to 276 lines,
with nine upstreams, short tries, and a second pass for pushes. The server knew of them through two headers, a status 412, and a wait for HTTP/2's settings.
Most of nginx's faults came from these settings. Testers and engineers (models) found them.

| Fault | Cause | Cure at the time |
|---|---|---|
| A large answer was cut off | The 100 ms of a short try ran on while it came in | `Kestrel-Short-Try-Ms`: the node gave 412, and worked the answer out again |
| 2% to 5% of gRPC queries got `INTERNAL` when nginx was short of CPU | The same timer, on a new connection | The node awaited the acknowledgement of its settings. An answer that paused was still cut off |
| A reload failed pushes | It closed the connections of the second pass | Those were not kept |
| Up to 22 of 8,817 gRPC pushes hung for 35 s in a restart | After a refusal for `Kestrel-If-Ready`, nginx sent an acknowledgement to the next node | The same wait |
| A repeated gRPC call hung for 35 s | nginx 1.22 garbles one that it moves from a kept connection to a new one | New connections for pushes. None for queries |

## The choice

HAProxy stays tuned, and nginx has about 60 lines. It repeats only an HTTP query that got no reply, so none of those faults can arise, and the server knows nothing of it.
The price is that [a frozen node](bugs/wire-nginx-keeps-frozen-node.md) holds its calls for 35 s, and that a killed one fails the gRPC calls and pushes in its hands.

Our first plain settings had one upstream for both protocols. nginx then sent gRPC calls on connections that it had kept from HTTP/1.1, and 2% of calls failed.

One rule in the server still comes from a proxy: a connection whose window stays shut after a reset is sent away, since HAProxy 2.6 leaks it. It needs no header, and suits any caller.

## A frozen zone behind HAProxy

[Seed 9803](audit.md#what-the-new-calls-found) lost a matching call as two of six query nodes froze. HAProxy's checks took over 2 s to notice, and a try avoids only the node of the try before it.
Nodes with no call take turns. So if four calls come during a try of 80 ms, the other frozen node is next again. Three such tries leave the long one, which meets a frozen node once in three.

My first attempt to repeat that, at 200 calls a second, failed none: it needs about 50. The short tries now have checks of their own, every 50 ms with 80 ms to answer, so a frozen node is out before any call's third try.
Both settings stood in front of the same six nodes, of which two were frozen nine times in each of three runs:

| | Failed, of about 3,050 | Slowest of the rest, ms |
|---|---|---|
| Before | 1, 1, 1 | 252, 256, 252 |
| Now | 0, 0, 0 | 94, 166, 168 |

A node that wakes gets short tries after three prompt checks in a row. A stall of all nodes takes them all out, and the old checks then decide.
Backup servers would say that more briefly, but HAProxy gives an address from DNS to only one server of a backend. Marking a node down when a try times out would let slow calls do so.

## nginx near full load

With the old settings, 7 of 8 rolling restarts lost from 116 to 12,518 calls on four cores, and bursts also came with no restart:

    bench/balancers --map MAP --balancers nginx --via grpc --clients 400 --scale 0.035 --up '--query 3 -- --threads 1 --stop-delay 5' --faults restart

In a bad half second nginx opened up to 2,100 connections, against about 5. It needs one for each call in flight, and opening them adds to any delay.
Short tries then sent calls again. Those are gone, but the connections are not, and the plain settings have not been measured at that load.
