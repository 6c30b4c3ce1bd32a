# Takeovers under load

## The problem

[Takeover follows progress](publishing.md): a region whose seals stand still is adopted by an ingest node. That rule passed
every simulation and every fault run on small maps. Under the mission load at 20 M segments, the [audit](audit.md) began a
map switch and killed one ingest node at a time. Traffic then grew 183 s stale, and stayed so after the faults had ended,
until the switch was cancelled. No answer was wrong, and the ages said so, but the two-minute promise was broken.

The logs showed the loop. The next map's owners were slow to start, so 30 regions were adopted at once. Each adopter replayed
the logs from the disk of an ingest node, which slowed the served map's owners, so their regions were adopted too. An
adopter that had not sealed in 20 s was replaced by one that began from nothing.

## What was changed

| Change | Effect at 20 M under the mission load |
|---|---|
| Regions are adopted from an owner that answers three at a time, and more only as adopters catch up. A map that is not served yet is never adopted for slowness. A slow adopter gets more time with each replacement | The served map stayed at most 19 s old during a switch, but the switch took 170 s |
| The next map's owners read [1.4 times the stream of probes, not 6 times](map-switch.md), and an ingest node keeps the probes that owners replay in memory, not only 128 MB | The switch took 29 s, with ages of at most 12 s |
| An ingest node that starts drops the probes that old snapshots cover, unread | Reading 2 GB from a cold disk had taken 20 to 25 s after a power cut. Pushes are now taken after 3 s |
| Owners stay while the store is down. They had left after 25 s, and all replayed at once when it came back | After 40 s without a majority, the oldest region had been stale for 35 s more, and now 12 s |

With the third change, one seed in 960 of the store's simulation lost an old snapshot. The change had only shifted that seed's
timing: three disks were full in turn, and each gave up history although that freed next to nothing. History now stays
unless giving it up would make room.

## Recovery and routine work

The audit then still found recovery too slow, and a rolling restart not quite seamless. We repeated one scenario under the
mission load at 20 M, with each machine's CPU, network and disk sampled every second: a rolling restart, 40 s without a
majority, a switch with a kill in it, and a power cut after the switch. The hosts were quicker than on the audit's day, so
the last run also had a busy loop on each ingest and query node, and three on each traffic node.

| Seen | Cause | Change |
|---|---|---|
| A traffic node's restart aged answers to 21 s | It left as soon as the view named a successor, which needed 18 s to replay | It stays until a snapshot has none of its seals |
| A round missed most regions when they moved during it | The owner was hired anew as the former one, and its reply was ignored | A worker keeps its number |
| The second traffic node left at once | Its view did not yet show the first one as back | It looks after the stop delay |
| 8.5 s to a snapshot when the publisher restarted | It could die in the middle of a round | It starts a last round when told to stop |
| 11 to 13 s to a snapshot during a switch | Live seals queued behind replays for the threads, and every read went to one ingest node | Catching up has threads of its own, and reads from the other two |
| 16 s to recover from the loss of a majority | The first owner to get going was given the other's regions, and three were adopted | Owners get their patience anew after an outage |
| After the power cut, calls failed for 16 s, in two waves | The served map was read only once the store had named it. One thread staged. Then came a snapshot every 2 s, each to date more regions, and quick nodes raised floors past the rest | The newest map is read at start, a node that is behind stages on all threads, and only one round comes early |

| Seconds | Before | After | After, with the busy loops |
|---|---|---|---|
| Oldest answer in the rolling restart | 12.7, and 21 before the first change | 11.9 | 9.3 |
| Oldest answer in the switch | 13.7 | 8.1 | 9.2 |
| From the majority's return until ages are normal | 16 | 8 | 8 |
| From the start of the processes until the load's last failure | 16 | 7 | 5 |

"Before" already had the first and fourth changes and the [client's](floors-and-retries.md), and "after" lacked the second
and third. We never saw the audit's 53 s again. The retry storm and the floors both feed on slowness, so they are the likely
causes.

The [audit's](audit.md) next runs found three more.

| Seen | Cause | Change |
|---|---|---|
| One slow ingest disk failed 45% of batches | Its refusals came at once, so it had the fewest calls in flight and drew more, and the retry budget ran out | A client puts an ingest node that has refused last for half a second |
| Degraded answers until 19.8 s after a power cut, and 21.0 s in the next run | The largest regions' ages were known only in the third round, and dated in a fourth | Skipping the replay of an old seal did not help enough. A new owner now also reads once before it restores, so that it has less to reach. That did not cure it either: the run after had 21.8 s. Still open |
| After 40 s without a majority, a jam showed at 20 sites in one region and at none in the largest | While the store was down the matcher's present followed the clock. A late batch under a backlog then took it back, and the next one forward again, so the outage aged the evidence twice | The present no longer goes back. A test shows the evidence at 50 without that, and 70 with it |

We had seen that last fault three times in our own runs, and put it down to passing cars and the model's fading. Those were real,
and the audit's old sites could not tell them from a loss. Only the sharper sites, 0 against at least 11, made it plain.

Not built: a controller that names the snapshot for all nodes to stage. It would keep them in step at any pace of snapshots,
but staging would then wait for the controller.

## Wrong guesses

- "Two owners of a region cost only CPU." They cost reads, from the very nodes that everything else waits for.
- A simulation in which a read costs the same whatever the load cannot show this. Its workers can now be made slow, and a
  test counts the replays that start meanwhile.
- We first thought of rewording the promise of recovery in 20 s, since checking the disk seemed a fair price. But most of
  what was checked was no longer needed.
