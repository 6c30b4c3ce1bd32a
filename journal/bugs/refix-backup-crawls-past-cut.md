# A backup through a query node crawled past a cut

Status: fixed. Found by a tester (a model).

**Seen.** With the query node cut off from one ingest node, a backup with a map of 21 MiB had not ended after 100 s.

**Cause.** `MapServer::pass_on` began with the first ingest node for each chunk, and waited 8 s for it.

**Fix.** It begins with the node that gave the last chunk.

**Test.** `MapServer.PassesChunksOnFromOneIngestNodeForAsLongAsThatGivesThem`.

**Cost.** None.
