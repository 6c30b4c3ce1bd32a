# An HAProxy that is out of CPU

## The problem

Offered twice what it can pass on, HAProxy [served 2% of that in time](passing-calls-on.md#through-haproxy). It takes every call, so each call in flight slows the rest, and the short tries time out and double the work.

## Method

One core had a query node and `kestrel load`, with 100 stock clients and matching calls at twice the capacity. HAProxy had the other, and had to be slowed for that to be enough.
At first two busy loops shared its core, which left it about 4,100 calls a second. In the end it ran alone under `valgrind --tool=none`, which left about 1,700.
Each figure is the calls a second that were answered within 300 ms near the end of one run of 6 to 8 s, on a crowded machine.

| Beside busy loops, at 8,000 a second | HTTP/1.1 pools | gRPC | Verdict |
|---|---|---|---|
| As shipped in 0.11.0 | 1,020 | 0 | |
| Refuse beyond 128 in flight | 1,600 | 1,900 | It refuses ordinary bursts too |
| Refuse a call that has waited 4 to 20 ms for a core (`lat_ns_tot`) | 700 to 1,000 | 0 to 100 | Calls wait where that does not see it |
| A check of itself, by its time-out or by `lat_ns_tot` | 1,200 to 3,300 | 0 to 4,000 | One sample at a time, so it came and went |
| A limit of 100 for each node and a queue of 50 ms, beyond the 1,000 short tries | 1,100 | 0 | The short tries are the collapse |
| The same with a queue of 20 ms, beyond 30 short tries | 4,700 | 3,400 | It would take the short tries from every burst, and hide a node's own overload from it |
| That only while its idle time is under two fifths | 1,100 | 0 to 3,500 | With others on its core, HAProxy still counts a third or more as idle |

| Alone on its core, at 3,400 a second | HTTP/1.1 pools | gRPC |
|---|---|---|
| As shipped in 0.11.0 | 1,400 | 0 to 880 |
| **That queue, only while its idle time is under a fifth** | 1,400 | 2,450, from the fourth second |

## The choice

The last row changes nothing while HAProxy has CPU to spare, so a frozen node's tries and the nodes' shares work as before. It serves more than the capacity, as one pass is cheaper than two.
HAProxy 2.6 tells its idle time only on its page of statistics, so a health check reads that page.

## What is left

- It takes 2 to 3 s to begin, as the check waits in the same line as the calls.
- It may not begin where other programs take HAProxy's cores, as they do in `bench/overload`. That benchmark was not run again.
- Pools gained nothing in these runs.
- At nearly five times the capacity, gRPC still got nothing and pools about a quarter. Reading and refusing the calls is probably all that it then has time for.

**Test.** `test_haproxy_refuses_early_only_while_it_is_out_of_cpu` in `balancer_refusals_test.py`.
