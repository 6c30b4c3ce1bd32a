# Finishing batches in the order in which they came

## The problem

On a split map a round's batches had a median of 281 ms and a p99 of about 340. The round had 840 ms of work for six cores, so in a strict order its median could be half of its end. Three things kept all batches open until the end:

1. A share joined the back of the other node's line, behind that node's whole part of the round.
2. A batch ran all of its own calls in one turn of its loop. Its shares did not leave the node until then, as a loop writes at the end of a turn.
3. Each round trip of a call across regions waited for whichever batch that thread had begun next, for up to 100 ms.

## The design

| | Chosen | Not chosen |
|---|---|---|
| The order | A large call tells the next node its age in `Kestrel-Age-Us`, and lines go by that. Only one node's clock measures it. A piece counts as 25 ms older, which covers its way there. Older nodes ignore the header | Shares always first: a busy node would never begin its own batches. Sending shares as a batch arrives: other nodes would work for batches that are then refused |
| Waiting | A batch works in steps of 400 µs, between which its loop turns. No thread ever waits for another node, so there is no deadlock | A flush after the shares, which cures only the second fault |
| An older share | It interrupts a batch of the same caller between two steps, one at a time | Any depth, which would leave the memory of begun batches unbounded |
| Calls across regions | They start with the batch. A glance at a matrix's four outermost sources finds most of them before they are placed | |

Callers' accounts still come before any age, and are charged for each step. A line that is losing or overloaded still takes the newest by its own clock.
The invariant is that a batch's results are those of its calls alone. `BatchInSteps` checks that on random rounds while three nodes wait for each other.

## Results

By `bench/split_map` on 6 M segments, with three nodes of one core. Builds of other programs shared the cores. With no change at all, the two halves of one run had medians of 151 and 178 ms, and p99s of 355 and 528.

| A round's batches, ms | Before | After |
|---|---|---|
| In turns of 2 s within one run, from their sending: median; p99 | 172; 288 | 102; 342 |
| Single matching calls in that run, likewise | 2.0; 27 | 1.9; 19 |
| Separate runs, from the round's start | 535; 856 and 359; 608 | 333; 526 and 417; 805 |
| The cores of batch threads in those | 0.40 and 0.28 | 0.34 and 0.37 |

So the median is a fifth to two fifths lower for the same work, and **the p99 has not moved.** It is when the busiest node has done its part of the round, with the half of a core that single calls and `Place` leave. No order changes that.
What would is less work for each call, or handing a busy node's calls to idle replicas, which was not built.

## Bookkeeping

We expected much from it, and a profile showed little: a matching call of a batch took 100 to 450 µs, and the dearest functions of its threads were all of the search.

| Change | Gain |
|---|---|
| A share borrows its calls, where it copied each point | Not timed apart |
| A round's calls run in the Z-order of their pickups | 3% of their time. Sorted and unsorted batches took turns on each thread, and 17 stretches of 8,000 calls gave 0% to 9% |
| Bodies are [decoded when their turn comes](failures-in-calm.md#decoding-in-turn) | Memory, and the tail of `Place` |
| Not built: answering a batch where it arrives if any of its calls is held there | It would spare one decoding of a passed batch, but larger shares would be decoded on serving threads |
| Not built: passing a call on before it is decoded | [1% to 2%](passing-calls-on.md#the-cpu), as before |
