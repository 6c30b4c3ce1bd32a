# After two salvages, a manifest was committed in the rival store

Status: fixed. Found by seed 163 of `WideLedger`, at e5a8e7f8. Other changes have since moved that seed, so only the test below shows the fix.

**Seen.** In the simulation. Two salvaged stores met, and one id had two manifests. One of them lay on a disk of the other store, which was stopped.

**Cause.** A publisher tries each ingest node that it knows until one helps. It had built on its own store, and its commit went to the rival, which took it. Its own store then drew that id again.

**Fix.** A request to commit names the era that the publisher has read, and a store in any other refuses it.

**Cost.** A round that is under way when a loss is accepted fails, and is repeated. The request has one more field, which is not stored. Nodes of 0.11.0 pass over it, and so give no protection.

**Test.** `DiskStory.NoManifestIsCommittedInAnotherEraThanItWasBuiltIn`.
