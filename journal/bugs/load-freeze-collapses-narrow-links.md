# Where pushes took half of the ingest nodes' links, a short freeze started a collapse that did not end

Status: fixed, but for the case under "What is left". Found by a tester (a model) while freezing ingest nodes behind narrow links. It was in 0.5.0 too, and is the kind that
[push-collapse.md](../push-collapse.md) describes.

**Seen.** Gateways sent 20 batches a second of 60 kB to three query nodes, and never retried. Each ingest node's inbound link was held to
12 Mbit/s, of which that took 44%. After all ingest nodes had been frozen for 5 s, the links stayed full and pushes failed for all of the
70 to 110 s watched.

**Causes.**

1. The query nodes sent every batch at once, hedged it twice, and sent it again when the store gave up on it after 3 s. The throttle hears of
   trouble only as calls end, 10 s later. It then cut by 30% each time, and never below 32 calls.
2. Replication sent pages of up to 2 MB with time-outs that assumed 2 MB/s. On a full link a page timed out and was sent again. Peers also
   pulled each page that was over 200 ms on its way, and dropped the reply after 3 s. In simulation, 4 MB took 37 MB to cross a slow link.

**Fix.**

1. Once a batch is a second old, a sender keeps in flight only as many as were acknowledged in the last second, and four more. A batch that
   had to wait is hedged only after a third of its deadline.
2. Pages shrink to what the link carries in a second. The time-out of a push and the wait before a pull follow the link's round trip.

Each figure is one run with real processes under the load above, and says when the last push failed after the thaw.

| Design | Frozen for 5 s | 10 s | 15 s | 35 s |
|---|---|---|---|---|
| Before | Still at 27 s, of 30 watched | | | |
| Only the pages | 15 s; still at 30 s | Still at 30 s | | |
| The pages and the window, with early hedges | None; none | 19 s | 20 s | |
| The window and late hedges, with the old pages | | | 6 s; 16 s | |
| All of it | None | 5 s | 4 s; 6 s | 12 s |

**What is left.** Callers that push straight to the ingest nodes, each batch on a connection of its own, have no window. If they wait
out a long freeze, they bring all their batches at once. The last push failed 19 and 20 s after a freeze of 35 s, and 28 s after one of 55 s, which
misses the promised 20 s. Through query nodes it was 17 s after 55 s. After such freezes some pushes still took 3 to 6 s when the watch ended, at 45 s.
That case has [a file of its own](load-direct-pushes-recover-late.md). So has [a batch that no page can hold](store-large-batch-blocks-slow-link.md).

**Tests.** `TroubledNodes.AFreezeStartsNoCollapseWhereBatchesTakeHalfOfTheLinks` and `StoreStory.ABacklogCrossesASlowLinkAboutOnce`.

**Cost.** After a stall, the backlog goes out over a few round trips and not at once. A batch that is held back fails unsent after five sixths
of its deadline, so an outage of 8.3 to 10 s now fails pushes that could have got through. Where the store takes over a second for every batch, each
sending thread has only a few in flight. On a slow link, a lost page is noticed after 3 s and not 1 s. `PullRequest` has a new field, `max_bytes`.
