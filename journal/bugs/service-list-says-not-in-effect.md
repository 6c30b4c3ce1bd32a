# A node that heard no query node listed a standing override as not in effect

Status: fixed. Found by a tester (a model) while listing overrides under random faults.

**Seen.** In 182 of 39,270 lists, an override that answers used had `inEffect` false. It lasted for as long as an ingest node was
cut from the query nodes alone, and showed for a moment after restarts.

**Cause.** A node that heard no query node, or did not have the snapshot in service, took none to be in service.
[An earlier fix](service-cut-off-node-lists-old-overrides.md) only made it wait for 2 s first. A removed override that answers
still used was left out for the same reason.

**Fix.** Such a node lists by the last snapshot that came into service, of which the other ingest nodes tell it. It takes none
to be in use only if the voting query nodes are known to have ended, or answer and know of none. If it cannot tell, it says
`unavailable`, so that the caller tries another.

**Tests.** `test_an_ingest_node_that_hears_no_query_node_lists_what_answers_use` in `tests/end_to_end/one_snapshot_test.py`, and
`ServiceStory.SilenceDoesNotShowThatNoSnapshotIsInUse`.

**Cost.** While the query nodes are silent but not known to have ended, a removed override stays listed. If all ingest nodes
restart in that time, there may be no list until the query nodes are back.
