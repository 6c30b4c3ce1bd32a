# Sick nodes

## The problem

In 0.8.0 a query node that lost packets failed about 1% of its site's plain calls, stayed ready, and was never named. The C++ client already steers by each node's latency,
but a balancer knows only `/ready`.

## Options

| Signal | Verdict |
|---|---|
| Nodes time calls to each other | At a few calls a second, a loss of 2% takes minutes to show. Weighed on paper |
| Each node judges itself by fixed limits | A bad network or a crowded machine then takes all of them out at once. Weighed on paper |
| **Each reports the kernel's count of resent packets, and how often a sleeping thread wakes 30 ms late. The leader compares nodes of one role** | Built |

Stalls are counted and not summed, so that one long pause is no sickness. Nodes in one network namespace share their packet counts, so none of them stands out.
If half of a role's nodes are well, the others are named. A lossy link between two zones is no node's fault, and is not reliably named.

## Results

Three sites ran as network namespaces on one busy machine, with six query nodes, and 60 plain calls a second in each site. Each row is one run of 20 s.

| Fault | Named | That site's plain calls that failed |
|---|---|---|
| A query node loses 2% of its packets | Yes | 0 of 1,180; the slowest took 234 ms |
| Then 10% | Yes | 0 of 1,177 |
| A query node, the leader or a traffic node runs for 10 ms in 100 | Each | 0 of 3,615 |

Calls can still fail in the 6 s before a node is named, and again each time that it is let back while its symptoms show only under load.
