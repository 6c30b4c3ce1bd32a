# Recovery that never ended

## The problem

After a power cut under the mission load, the [audit](audit.md#the-mission-load-at-68bfb7f) saw pushes time out for over
86 s and ages reach 125 s. The traffic nodes were idle and the ingest machines busy, so we blamed the store's reads: the
purge every 2 s, or the small size of each read. **Neither explains it.** A read of 3 MB took 25 ms, and the largest
region caught up at 3.4 M fixes a second.

On faster machines the same power cut healed in 20 s. What brought the fault back was a narrower link. The runs below
had 3 ingest nodes of 4 cores, 2 traffic nodes of 8 and 5 query nodes of 2, on Zen 5 virtual machines, with 20 M segments
and 6 M drivers. Each ingest machine was held to 700 Mbit/s each way and its disk to 90 MiB/s. The load needs about 450
Mbit/s and 56 MB/s. Then each ingest node was cut off in turn for 8 s. Each row is one run.

| Design | After the last cut had healed |
|---|---|
| 0.4.0, with the changes to starts below | **No batch was acknowledged and no snapshot was made** in the 35 s that we watched, but for one snapshot of old seals |
| A node stops reading from a connection whose batch has waited 250 ms | Snapshots flowed again after 10 s. But a fifth of the batches still timed out after 38 s |
| And clients hold batches back, and hedge them only when a node is silent (aa238e9) | The last batch failed after 5 s |

Every ingest link was full of batches: first tries, retries on each other node, and retries through a query node, which
retried in turn. Replication is one connection among dozens, so it got too little to confirm anything in 3 s. Every
batch then failed, and was sent again. A refusal does not help, because the batch has already crossed the link. Only not
reading does, and that works for any client. With that alone, our own client still queued up to 256 MB in each connection and sent
batches whose deadline had passed.

We first planned a window of 1 MiB for each connection. It would have capped a gateway with one gRPC channel at 280,000
probes a second on a slow disk, and bounded nothing with many connections. A limit on age has neither fault.

With the same caps, 40 s without a majority healed in 8 s, and a wiped disk was rebuilt with failed pushes for 8 s.

## Starting sooner

Without caps, a power cut still took until about 20 s to a fresh snapshot in service, which leaves no slack.

| Seen | Change | Effect |
|---|---|---|
| A store checked the probes of its last three snapshots, about 500 MB | It checks only those that no snapshot covers | Opening took 4 to 4.4 s, and takes 0.8 to 1.7 |
| The largest region, of 4.9 M segments, took 7.4 s on one thread to make its matcher and restore | Its parts, its estimate and its overlay are made side by side | 4 s, with the machine full |
| A read that was over 1 s stale was fetched again from every node, just when all were overloaded | It is kept, and the next one goes elsewhere | Found by reading |
| An owner that was still starting after 12 s was raced by an ingest node, which did not win | A starting owner gets 20 s, and one that is gaining keeps its region | No adoption in the later runs |

The owners' phase shrank less than these suggest: from 11.5 s to 10. Both traffic machines are now full for all of it.
They match 20 s of probes with no tracks to go on, and a third of the time goes to the first touch of memory, which
cost 0.7 to 1.8 s a GB there. A lost owner of the largest region sealed 11 s after the kill, against a target of 10 s.

Not built: keeping every region's roads ready on every traffic node. It would save about 3 s, for 100 bytes a segment on each.
