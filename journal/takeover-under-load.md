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

The [audit's last run](../docs/audit.md) has the result of all four.

With the third change, one seed in 960 of the store's simulation lost an old snapshot. The change had only shifted that seed's
timing: three disks were full in turn, and each gave up history although that freed next to nothing. History now stays
unless giving it up would make room.

## Wrong guesses

- "Two owners of a region cost only CPU." They cost reads, from the very nodes that everything else waits for.
- A simulation in which a read costs the same whatever the load cannot show this. Its workers can now be made slow, and a
  test counts the replays that start meanwhile.
- We first thought of rewording the promise of recovery in 20 s, since checking the disk seemed a fair price. But most of
  what was checked was no longer needed.
