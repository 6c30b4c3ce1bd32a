# A leader that had been cut off published one snapshot with its old overrides

Status: fixed. Found by a tester (a model) while checking the order of overrides under faults.

**Seen.** The leader was cut off for about 10 s, while another published changes. The other two ingest nodes restarted as the cut healed. In about one
round of 12, the next snapshot lacked overrides that were already in answers, and had removed ones again.

**Cause.** The old leader's term rose without its ever standing down, so it kept its last requests for seals. It sent one to an owner that was new to it. That seal
covered more than the other leader's, and so replaced it, though its overrides were older.

**Fix.** A leader that finds a manifest in the store which it has neither made nor seen forgets all seals that it has ordered.

**Test.** `ReturningLeader.OpensNoRoadThatWasClosedMeanwhile`. Without the fix it failed on 24 of 210 seeds, and with it on none.

**Cost.** After another leader's snapshot, a round waits for new seals, as any new leader's does.
