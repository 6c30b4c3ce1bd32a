# In an overload from pools, a short stall made `/live` take over a second

Status: fixed where `net.core.somaxconn` is raised, and open at Linux's default. Found by a tester (a model) while repeating
[the overload from pools](load-http-pools-take-node-down.md).

**Seen.** In one of nine runs, one `/live` with a time-out of 1 s failed. Other load cases ran on the machine's other cores. That run
kept no more detail, so the cause below is the only one that could be provoked, and is not proven to be the same.

**Cause.** Callers that time out connect again, some 25,000 times a second. The kernel's queue of connections holds 4,096, so it is full if
the node accepts none for about 150 ms. The kernel then drops a newcomer's first packet, which is sent again after a second. The node asked for
4,096 however many the machine allowed.

One node on one core had 1.5 times its capacity from 1,000 pools, for 12 s a run. `/live` was asked about 530 times in each.

| Beside the overload | Runs | Over 1 s | The slowest, s |
|---|---|---|---|
| Nothing | 5 | 0 | 0.31 |
| A busy loop on the node's core | 2 | 0 | 0.24 |
| The load tool stops for 250 ms in every 1.75 s | 1 | 0 | 0.21 |
| The node does | 2 | 19 | 1.16 |
| The same with the fix, and a `somaxconn` of 65,535 | 3 | 0 | 0.32 |

Each slow one spent its second in `connect`, and the kernel counted `ListenOverflows` only in those two runs.

**Fix.** A node asks for as long a queue as the machine allows. [The manual](../../docs/cluster.md#sizing) gives the setting.

**Still open.** The default stays 4,096. Several sockets on one port would each have a queue. That was not built, as it needs `SO_REUSEPORT`,
with which a second node could take the same port unnoticed.

**Test.** `Overload.ACrowdCanWaitOutAStall`, whose part at the default is expected to fail. It needs root.

**Cost.** With the setting raised, the kernel may hold that many connections for a frozen node.
