# An early `members forget` did nothing

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** A script ran `members forget` as soon as the old members' processes had ended. It said that no voter needed this, and snapshots waited for them for good.

**Cause.** A node gives up only voters that have been silent for a lease's time, and the command took its first empty reply for the last word.

**Fix.** The command goes on asking until a voter that stopped before it began must be silent.

**Tests.** `test_query_nodes_that_were_all_away_are_found_by_the_new_members` in `voters_test.py` now runs the command once, where it used to repeat it.

**Cost.** The command takes about 3 s.
