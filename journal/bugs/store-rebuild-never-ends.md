# With many overrides, a node with an empty disk never rebuilt

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Each witness sent all of its manifests in one reply, which could not arrive within the timeout, and nothing was kept.

The catalog now travels in pages of about 1 MiB, newest first, and each is kept. A starting node takes all of them before
it votes. A publisher takes only as many as its next manifest must follow.

Test: `DiskStory.ALongCatalogIsCopiedInPagesThatAreKept`. Cost: a round trip and a sync for each page.
