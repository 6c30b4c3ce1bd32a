# A later fork excused an order that an earlier one had lost

Status: fixed. Found by a tester (a model), in seeds 41098 and 41747 of `Ledger.AgreesUnderHarshFaultsWithOnlyAQueryNode`.

**Seen.** With no anchors, one machine was rolled back and the other holder of an override lost its disk. A query node named the order, and the store rightly stopped.
Then a machine was rolled back once more, and a peer came back from that fork. The store went on without the override, and with no salvage.

**Cause.** A rescue says how far its manifest and its copy of a log had got. Both were read as "has everything up to here". But the second rescuer came from the side that had passed over the order.

**Fix.** Neither counts for an order that lies in a gap which it has gone beyond. The order is then back only if a rescuer's copy reached it within that gap, or the roster has already recorded it as back.
Receipts of batches had that rule for later forks, and now have it for a rescuer that was itself beyond the gap. That last change has no test of its own.

| Option | Outcome |
|---|---|
| Never trust a manifest that is beyond the gap | Every second fork would need an operator, for orders that came back long ago |
| Trust any finished rescue of the order's log | The first fix. Seed 41747 still failed |
| Trust only a rescue whose start is that of the gap, as receipts did | That seed still failed. A restart on the lost side is also noted as a fork, by a node that never had the order |
| Record each order that has come back | Exact, but a new field in the roster |

**What stays.** A store can stop with nothing lost, and need a salvage. That takes two forks, a writer that lost its disk in the first, and an order that came back then but is not the last one that was missed.
By reading, a lost snapshot is still settled by any rescue of a later one. That can hide lost batches from the stop, though not from their receipts.

**Tests.** `SecondFork.ExcusesNoOrderThatTheFirstLostWithItsWriter` and `…WithItsHolder` fail without the fix. `NeedsNoOperatorForAnOrderThatCameBackAfterTheFirst` holds the other side.

## Seed 42018: the test's own operator

The ledger's operator meant to accept a loss, but the node had just lost its majority, so the command made it the only member. The two others were then started unemptied while it was down, which the runbook forbids.
They confirmed an override, and gave it up on meeting the later era. They could not have known of the salvage. The promises now name that step of the runbook among their assumptions.

The ledger's first excuse for this was too wide, as a second reader (a model) found. It took in nodes that had been emptied before the salvage, and a node that confirmed alone.
It also outlasted a `members set` that timed out but took effect, so a real member's lost order could have passed.

An order is now excused only if its node was one of several voters before the salvage, has kept its disk, and still has those voters and that era. The voters alone would not do, as `members set` can bring the same ones back.
The test prints the count of such orders as `confirmed by given-up nodes`.

At a4623a82, the seed has one such order, in `Ledger.AgreesInAllThatWasWitnessedWhenMachinesAreRestored`, and passes. Later changes have moved its timing, so it now has none in any of the five mixes.
