# Faults of anchors passed in silence

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** A query node started with an `--anchor` that could not be created, was in use, had five bytes or lay in its data folder. An ingest node's anchor was deleted while it ran, and `status` said nothing.

**Cause.** A query node opened only `FILE.vote`, and logged any failure. `AnchorFile::sync` never looked whether its file still had a name.

**Fix.** Every node opens and locks the file itself, under the same rules. A sync makes a deleted file again with its last mark, and `status` warns if that fails.

**Tests.** `Anchors.test_no_node_starts_with_an_unfit_anchor` and `AnchorTest.IsMadeAgainWithItsMarkIfItIsDeleted`.

**Cost.** One `fstat` five times a second. A query node that was given such an anchor no longer starts.
