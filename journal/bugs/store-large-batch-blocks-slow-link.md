# A batch that needs over 3 s to cross a link stops its ingest node from storing any more

Status: fixed. Found by a tester (a model) while trying to break the fix of
[`load-freeze-collapses-narrow-links`](load-freeze-collapses-narrow-links.md). It is in 0.5.0 too.

**Seen.** Two of three ingest nodes had inbound links of 6 Mbit/s. One batch of 100,000 probes, which is the most allowed, went to the third.
It timed out, and every later push to that node failed for the 30 s watched. The links stayed full, and one
carried 23 MB. The other nodes took pushes, and snapshots went on. With links of 12 Mbit/s the node recovered.

**Cause.** A page holds at least one whole batch, here over 2 MB, however far `PagePace` shrinks it. A push or pull of it is given up after
about 3 s, and starts again from its first byte. Later batches wait behind it in the log.

**Fix.** For 20 s after a page has failed, a batch that is larger than a page goes in pieces (`pieces.h`). The receiver keeps those that have arrived, and says how far
it has got. A longer time-out was rejected: no heartbeat passes while a page is on its way, and the peer would pull the same batch meanwhile.

At first every such batch was cut. A tester (a model) showed that slow disks shrink pages too: with syncs of 300 ms, 6 of 30 large batches
timed out that had taken a second before.

**Tests.** `StoreStory.ALargeBatchCrossesASlowLinkAboutOnce`, `ALargeBatchGoesWholeWhereOnlyTheRoundTripsAreLong`, and `promises.narrow_links.large_batch`, which needs root.

**Cost.** The first try at such a batch still fails, after about 3 s. `Page`, `PeerReply` and `PullRequest` have a new field each.
Nodes of 0.6.0 or earlier still get whole batches.
