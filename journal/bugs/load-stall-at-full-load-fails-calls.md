# A stall of 150 ms at full load fails a few calls

Status: open. Found by a tester (a model) while testing 0.5.0.

With 2,048 trips in flight, which keeps eight simulated nodes fully busy, a stall of all of them for 150 ms fails about 20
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

The last passes only because the test has eight nodes. It would also spread each client's calls over more connections in every
overload, which is what homes exist to prevent, and that cost was not measured. So none was kept.

`ManyCallers.CallersThatWaitForEachAnswerOutlastLongerStalls` is expected to fail. With no change, five seeds fail 22 to 99
calls. A sixth never ends: the client starts to refuse calls at once, the callers call again, and simulated time stands still.

A node's own queue is as good as the order of calls allows. With the usual deadline, at 70% load, a stall of 250 ms costs no
call. One of 300 ms costs only the calls of its first 35 ms, and none is refused. See `CallQueue.AStall*`.
