# `members set` reported success while the old members were still needed

Status: fixed.

Found by a tester (a model) while changing the ingest nodes under random cuts.

**Seen.** The query nodes were cut from the new ingest nodes. The command ended with 0 and "Any others may be stopped". The old
hosts were switched off, and answers stayed on one snapshot after the cut had healed, until `declare-gone`.

**Cause.** The command stopped waiting for the first switch when no query node was heard for 5 s. That took silence for absence.

**Fix.** It waits as long as a query node has a vote and is not known to be gone. At its timeout it fails, and says to keep the old
members running.

**Test.** `test_members_set_fails_while_the_old_members_are_needed_for_silent_voters` in `voters_test.py`.
`test_query_nodes_that_were_all_away_are_found_by_the_new_members` expected the false success, and now expects the failure. Its faults
and its last check are as they were.

**Cost.** With every voting query node dead, the command fails after `--timeout`, though the members have changed.
