# A node that was away while every ingest node was replaced never rejoined

Status: fixed. Found by a tester (a model) while changing members under faults.

**Seen.** A query and a traffic node were frozen or cut off for the 4 s of a `members set` to three new nodes. 150 s later both were ready,
were missing from `status`, and failed every push.

**Cause.** A node with no leader tried only `--ingest`, its old leader and the ingest nodes of its old view.

**Fix.** Every 2 s it also asks one node of its view, in turn, which ingest nodes that one knows.

**Test.** `Split.ANodeThatWasAwayWhileEveryIngestNodeWasReplacedFindsTheNewOnes`.

**Cost.** One more call every 2 s from each node that has no leader.

**If every query and traffic node was away,** no peer knew the new members, and answers stood still for good. A second tester (a model)
found that while trying to break the fix. Ingest nodes now send their notes to a group of voters that is all silent. A query node with no
lease from the ingest nodes reports to any member that calls it, and the others then learn from it. The test is
`test_query_nodes_that_were_all_away_are_found_by_the_new_members` in `tests/end_to_end/voters_test.py`.
