# A node crashed on a snapshot that covered a later start of it

Status: fixed in 0.11.1. Found by seeds 93 and 95 of `WideLedger.AgreesInAllThatWasWitnessed`, as that was first written.

**Seen.** After a step of the clocks, a fork or a second salvage, and a salvage, an emptied node was added again. It stopped at a check in `Log::append`, and would have done so at each start until the calendar had caught up.

**Cause.** An owner that ran on had read the node's log from a start that the salvage lost, in an epoch that the fast clocks had raised. A snapshot took that coverage. The node drew its epoch from the rosters, which knew nothing of that start, skipped its own log to the snapshot's place, and then wrote below it. Without the skip, its batches would have counted as covered and never been read.

**Fix.** A node draws its epoch above its own log's end and above what snapshots cover of that log. If it learns of a higher one later, it writes nothing more, and starts again.

**Tests.** `DiskStory.ANodeWritesAboveWhatASnapshotCoversOfALostStart`.

**Cost.** None in ordinary use. A batch that such a node confirms before it hears of that snapshot can still be passed over.
