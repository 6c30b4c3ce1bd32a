# A crash just after a switch let a stopped store turn answers back

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** A query node crashed within 50 ms of its first answer under a new override, and an ingest volume was restored. Answers then had 84 s for 360, from the snapshot before and unmarked, in 7 clusters of 8.

**Cause.** [A fix for refusals](rec-restart-in-stopped-store-refuses-calls.md) trusted a note of the last switch, for which no answer waits.

**Fix.** That fix is undone, with the test of its note.

**Test.** `SeatStory.AStoppedStoreGrantsNothingOlder…` have the rule.

**Cost.** Those refusals were back until their second fix.
