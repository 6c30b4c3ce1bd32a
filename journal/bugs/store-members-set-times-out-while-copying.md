# `members set` gave up while it made progress, and blamed missing nodes

Status: fixed.

**Seen.** Found by a tester (a model) while changing members on a busy machine: "too few ingest nodes are up and caught
up" after 42 s, with every node up. It repeats if the new nodes are slowed while they copy the history.

**Cause.** Each attempt gave the new nodes 10 s to copy every old snapshot, and took a late reply for a silent node.
`--timeout` bounded all attempts together, however far they got.

**Fix.** Each node says how many blobs it has yet to copy, and the timeout starts again while that number falls. If enough
nodes are up, the message says that they are copying. The wait for the leases has a timeout of its own.

**Tests.** `LongHistory.*`.

**Cost.** A change that is stuck in copying takes up to twice the timeout to fail. The copying of probes does not count
as progress.
