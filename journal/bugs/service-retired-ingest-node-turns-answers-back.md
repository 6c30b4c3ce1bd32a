# A removed ingest node that came back made answers go back at every switch

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** An ingest node was down while `members set` replaced all three. Once it had started again, 1% to 2% of
one client's answers named an older snapshot than the one before.

**Cause.** An ingest node took a silent voter for gone if its own list of members lacked it. To the retired node the real
members were all gone, so it told the query nodes that every ingest lease had ended.

**Fix.** A voter is gone only if it says so, if a node proves it, or if an operator declares it
(`snapshot/service/gone_voters.h`). No list of members enters into that. An ingest node speaks for earlier runs at its
URL only while the store counts it and it hears a majority.

**Cost.** A switch after `members set` needs most of the old members. So the command now returns only once that switch
is on record, a few seconds later. `members salvage` declares the other members gone.

**Tests.** `ServiceStory.ARemovedIngestNodeThatComesBackClearsNoSwitch`, and the two tests of members in
`tests/end_to_end/voters_test.py`.
