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
nodes and 48 threads, which then failed 0 to 6.

Eight of 40 seeds still failed a few calls, all of which the client gave up holding just as the stall ended. So it now holds a trip for 285 ms if no node
has replied for 100 ms meanwhile. A sudden overload has no such silence, and is served as before. None of 104 seeds now fails a call.

**Hedges made a stall an overload.** At lower loads the throttle holds nothing back, so most trips were sent twice: in the stall, to nodes that had not yet
been silent for long, and after it, because they had waited 120 ms. Now, while no node has replied since a trip was sent, it is hedged only to a node that is not
itself being waited for. For 700 ms after a stall it is not hedged away from a node that is replying. The second rule alone did not help.

At first any call in flight counted as waiting. A tester (a model) found that a trip on a frozen node then timed out if the other was working on a large call.
A sign of life from that node now counts, which `FrozenNode.IsNoStallOfAllWhileAnotherWorksOnALargeCall` tests.

| All eight nodes stall, in simulation | Failed calls before, of one seed | Now, of eight seeds |
|---|---|---|
| For 285 ms at half load | 331 | 0 |
| For 200 ms at 70% | 52 | 0 |
| For 250 ms at 70% | 11,851 | 0 in six, 76 and 92 |

Real nodes gain less. Three of one thread, on a busy machine, were stopped three times for 250 ms at 75% of their capacity. Of 384,000 routes, 3,358 to 5,490
failed before and 3,359 to 4,638 now, in three runs each. At half load neither failed any, with all stopped for 210 ms or one for 1 s.

**Still open.** From about 70% load, a stall of 250 ms fails some trips.

**Tests.** `ManySeeds.CallersThatWaitForEachAnswerOutlastLongerStalls` and `ManyCallers.HedgesDoNotTurnAStallOfAllNodesIntoAnOverload`.
`LongStall.OfAQuarterSecondAtSeventyPercentCostsNoCall` is expected to fail.

**Cost.** In an overload a thread uses up to one team for each two of its calls in flight, so fewer calls share a packet. That was measured for the
wider rule, which spreads every call. With 16 real nodes on two shared cores, and 2,048 trips in flight from 24 threads, the nodes took 23 to 32 µs for a
call, against 27 to 30 before, in three runs each. Nodes with cores of their own were not measured, and may lose more. When a thread's only node
freezes, all but the first few of its trips wait for one more turn of hedging, which is 8 ms or more.

A node's own queue is as good as the order of calls allows. With the usual deadline, at 70% load, a stall of 250 ms costs no
call. One of 300 ms costs only the calls of its first 35 ms, and none is refused. See `CallQueue.AStall*`.
