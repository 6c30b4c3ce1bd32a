# After a power cut or a pause, a covered batch was called not covered

Status: fixed.

Found by a tester (a model) while restarting and pausing ingest nodes.

**How it showed.** One ingest node was down for 10 s, and then all nodes were killed. In 7 of 12 restarts, a snapshot from
before that node's death came into service for 2 s. `status` named it, and `CheckReceipt` said "not yet" of a batch that it
had confirmed. No call without a floor was answered from it, since no run that could give a lease on it was left.

An ingest node that woke from a pause said the same for a moment, in 2 of 12 pauses. Three runs of random faults had 28 such
replies in 176,000.

**Cause.** A node posts the newest manifest on its own disk before it has caught up, and the first target is kept. And a
node judged whether it was in touch by a status from before its pause.

**Fix.** Only a node that counts in the store, hears a majority and has posted its store's newest snapshot names a target.
A node says "not yet" only for one lease after most of the ingest voters of the snapshot in service have answered it. While
snapshots are stalled, it goes by the members.

With only that, one more run had 12 denials, after a cut that healed during a switch. Notes name only the newest switch, so the
node had missed the one before. A node that has been out of touch now stays unsure until the switch under way is over.

**Cost.** Once most ingest nodes have restarted, `CheckReceipt` says `unavailable` in place of "not yet" until the next switch.

**A second cause.** Each node knows the instant of a switch only as well as its notes were prompt, so one could say "not yet" for
that long after another had confirmed. Two runs of random faults had 3 denials in 91,000 replies, within 0.3 s of the confirmation.

No switch ends sooner than a lease after a majority last answered without news of it. From that instant on, a node now holds a call whose
batch the new snapshot may cover, until it sees the switch end. That takes under 0.5 s when all is well. After 1 s it says `unavailable`.

**A third cause.** A node that was cut off heard no query node, took that for a stall, and named a committed snapshot that the others
then denied, in 25 of 30 cuts. It now says so only while it hears a majority, and else `unavailable`.

**A fourth cause.** A tester (a model) found that a node which was cut from the query nodes alone still named a snapshot as `notInService`, and that the
others denied the receipt for up to 2.8 s, in 8 of 8 cuts. Ingest nodes now tell each other how long ago any of them heard a query node, in a new field
of their notes, so such a node answers as the others do. Once all query nodes are gone, `notInService` comes up to 0.5 s later than before.
`Receipts.NorOneThatANodeHasConfirmedWhichIsCutFromTheQueryNodesAlone` tests both.

**A fifth cause.** Another tester found that all nodes denied for 2 s what they had confirmed as `notInService`, once the query nodes were back and
before the next switch. Until that switch a node now holds the call for such a batch, and after 1 s says `unavailable`. An ingest node that restarts in just
those seconds does not know of the stall. `Receipts.NorOneThatWasConfirmedWhileTheQueryNodesWereAway` is the test.
For some 20 ms at the start of such an outage, a node also denied what a quicker one had confirmed. It now holds those calls from 0.5 s earlier
(`NorOneThatANodeConfirmsWhichIsTheFirstToMissTheQueryNodes`). By the code, a stall that begins while query nodes are heard has as short a window, which has not been seen.

**Tests.** `LateChanges.ANodeThatIsCutOffDoesNotTakeItsSilenceForAStall`, `Receipts.NoNodeDeniesOneThatAnotherHasConfirmedThoughNotesAreLate`,
`ServiceStory.AfterAPowerCutTheDiskOfANodeThatLaggedBringsNoOldSnapshotIntoService`,
`AnIngestNodeThatWakesIsNotSureOfItsOldSnapshot`, `NorIsItIfAllOthersHaveRestartedMeanwhile`,
`NorIfItsCutHealsWhileAnotherSwitchIsUnderWay`, `IngestNodesThatAreWellAreAlwaysSure`, `ReceiptsWaitOnlyBrieflyForTheEndOfASwitch` and
`Service.IngestNodesAgreeOnTheSnapshotInServiceThoughNotesAreLate`.

As an expected failure, that last test demanded that no node is sure of a snapshot once another names the next. That was wrong: notes
take time, so a node could meet it only by being unsure during every switch, which `IngestNodesThatAreWellAreAlwaysSure` forbids. The
promise is about replies. The test now lets any of the three nodes lag only while it holds receipts back, and for under a second. It
reads the switcher's status, so the few lines of `Intake::check` that hold a call by that status are not run by it.
