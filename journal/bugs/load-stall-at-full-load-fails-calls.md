# A stall of 150 ms at full load fails a few calls

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

With 2,048 trips in flight, which keeps eight simulated nodes fully busy, a stall of all of them for 150 ms failed about 20
calls. A stall of 100 ms fails none. No answer is wrong.

The mean wait is 64 ms, but it is uneven. When every team is behind, a client thread chooses among its first three, and some
nodes are among the first three of more threads. Calls there wait about 150 ms without a stall, and so pass their 300 ms.

| Attempt | Failed calls in four stalls, of 140,000 |
|---|---|
| None | 64 |
| Hold a call in the client for 285 ms, and not 250 | 36 |
| Look beyond three teams while each has eight calls in flight | 5 to 28, over four seeds |
| A least window of 128 | The simulation never ended |
| Weigh each of the three teams by its recent delay, or by the cube of that | 3 to 106, over six seeds |
| Look beyond teams whose delay is over 50 or 80 ms, with or without those weights | 65 to 401 |
| Choose among eight teams | 0 |

| Every 100 ms, drop the slowest of the three teams for the next | 16 to 95, over four seeds |
| Look beyond three teams while each has two calls in flight | 0 in seven seeds, and 6 in one. But 709 calls failed after an overload, and a cut cost matching calls 24 ms |
| That, and hold a call for 285 ms | 0 in eight seeds. But a sudden overload got half as much served |
| The same look, only for trips that are being held back | 0 in ten seeds, and 1 and 27 in two |

**Fix.** The last row, for up to 64 teams. Before, five seeds failed 22 to 99 calls, and a sixth began to refuse calls at once. So did four of four with 24
nodes and 48 threads, which now fail 0 to 6.

**Still open.** About one seed in six fails a few calls.

**Test.** `ManyCallers.CallersThatWaitForEachAnswerOutlastLongerStalls` now passes. Its namesake in `ManySeeds` is expected to fail.

**Cost.** In an overload a thread uses up to one team for each two of its calls in flight, so fewer calls share a packet. That was measured for the
wider rule, which spreads every call. With 16 real nodes on two shared cores, and 2,048 trips in flight from 24 threads, the nodes took 23 to 32 µs for a
call, against 27 to 30 before, in three runs each. Nodes with cores of their own were not measured, and may lose more.

A node's own queue is as good as the order of calls allows. With the usual deadline, at 70% load, a stall of 250 ms costs no
call. One of 300 ms costs only the calls of its first 35 ms, and none is refused. See `CallQueue.AStall*`.
