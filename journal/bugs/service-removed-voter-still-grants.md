# A partition just after `drain` or `members set` left two snapshots in service

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A live query node was drained, or five ingest nodes became three, and the network split a moment
later. One side moved on while the other answered from the old snapshot.

**Cause.** A voter that was silent, and drained or removed, counted as stopped. But neither command ends the process,
which went on granting beyond the cut.

**Fix.** Neither makes a voter gone any more. The new `kestrel declare-gone` does, and only for the silent runs that it
finds under that name. A run that was declared gone by mistake stops granting once it hears of that.

**Cost.** `drain` no longer frees a cluster whose voters are dead. That now takes `declare-gone`, and is needed only
when [all of them are lost](service-every-voter-lost.md).

**Tests.** `ServiceStory.ADrainDoesNotMakeAVoterGone` and `FiveIngestNodesStory.AChangeOfMembersDoesNotMakeAVoterGone`.
The planted bug `kSilenceIsProof` shows that the seeded runs catch a wrong guess.
