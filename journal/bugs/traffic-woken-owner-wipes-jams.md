# A traffic node that woke from a long pause wiped its regions' jams

Status: fixed. Found by a tester (a model) while pausing a traffic node for 100 s.

**Seen.** Six seconds after it woke, two jams were gone, and answers were not degraded. Its seals claimed batches that it had never read.

**Cause.** A request for a seal had waited in its socket, and it went on from that request's old seal. The seal's evidence was gone, which it
took for a loss, so it started from free flow. And since its read began as a replay, it was let past trimmed batches that the seal lacked.

**Fix.** A read says how far it has skipped, and an owner gives up if that is beyond its seal. It starts from free flow only if the newest
manifest still names the blobs that are gone. In both cases the next request brings a fresh seal.

**Test.** `WokenOwner.DoesNotGoOnFromARequestThatWaitedForIt`.

**Cost.** `RegionRead` has a new field. An ingest node of 0.6.0 or earlier does not set it.
