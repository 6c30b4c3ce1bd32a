# A query node's restart failed calls just after another's drain was undone

Status: not reproduced with cores to spare, and probably [the stall](load-stall-at-full-load-fails-calls.md), which is partly fixed. Found by a tester (a model) in [the check of the promises](../audit.md#checking-the-promises-for-070), with the whole cluster on four cores.

**Seen.** Once, with seed 2105 and chosen faults, 90 calls timed out or were refused as overload. A query node was stopping, 5 s after another had begun to
take regions again. A restart should fail no call.

**Cause.** Most likely a shortage of CPU, and so [a stall](load-stall-at-full-load-fails-calls.md). The record shows one pause of about 250 ms, in which even
`/ready` took 182 and 267 ms on the two query nodes that stayed, and up to 75 ms on ingest nodes. The load tools were themselves up to 55 ms late. The cores had no
idle time in eight half-seconds of the 15 s around it, though the check saw some in that one.

**Tried.** The same steps on three cores, with 1,700 calls a second through the library:

| Steps | Beside the cluster | Failed calls in each run, of about 33,000 |
|---|---|---|
| Drain, stop another, undo the drain | Nothing | 0, 0, 0, 0, 0 |
| The same | Nine busy loops | 1,630, 1,202, 3,876 |
| Only the stop | Nine busy loops | 0, 42, 2 |

The failures with a drain came in the first 5 s, while one starved node had all the calls, and none at the record's moment. In the simulation every region stays
served, whenever the drain is undone.

The check then repeated the record's steps at its times, seven times on five cores, with the record's seed and clients. None of 163,086 calls failed.

A simulated stall of 200 to 250 ms on busy nodes gave both of the record's errors, time-outs and the client's own refusal, and likewise spared the matching calls.
The client's hedges had doubled the backlog. That is fixed, but the record has no count of hedges to show that it happened there.

**Tests.** `Undrain.LeavesEveryRegionServedWhileAnotherNodeStops` and `ManyCallers.HedgesDoNotTurnAStallOfAllNodesIntoAnOverload` pass. What is left of the
stall is `LongStall.OfAQuarterSecondAtSeventyPercentCostsNoCall`, which is expected to fail.
