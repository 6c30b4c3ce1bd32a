# Restoring and replaying after a power cut

## The problem

At an eighth of a platform's size, the last region [caught up 30 s after a power cut](bugs/brink-power-cut-recovers-late.md), and the aim was 12 s. **The aim is missed.** Answers stop being degraded about 5 s sooner, and the last region catches up no sooner that these runs can show.

The runs have 15 M segments with no stored layouts, 1 M drivers and no followers. Each of three cores has an ingest and a traffic node, and a fourth has the query node and the simulator. All nodes are killed for 3 s. Their files leave the page cache, apart from the map.
The machine was shared, at a load of 25 to 55 on 32 cores. There the old program needed 23 to 29 s, and once 40.

## Where the time goes, and the limit

No core is idle from the second second to the twentieth. These are one machine's seconds in the first 25, by a profile with call stacks.

| Work | Before | The least, with today's models and checkpoints |
|---|---|---|
| Laying out cells, pieces and corridors | 4.1 | 0 with stored layouts, and else about 2 |
| Decoding and restoring summaries | 1.8 | 1 |
| Matching 3 M probes again, and 1.8 M new ones | 7.4 | 5 for those and 0.7 M new ones, at 1.35 µs each |
| Estimates, seals and checkpoints | 2.8 | 1.5 for one of each |
| The store's scans for the replay | 1.4 | 0.2 |
| Checking the map's pages | 0.7 | 0.7 |
| The ingest node's live feed, and the rest | About 6 | A fifth of the time that passes |

With 2 s until the first request for a seal, the least is about 15 s, or 12.5 with stored layouts. The regions are dealt by size, so one machine had a third more matching than the others, and it was always the last.

## What was changed

| Change | Its own gain | Measured by |
|---|---|---|
| Layouts. A segment's direction is worked out once, turn codes come from a table, recent squares' regions are remembered, and no record is written in parts and read whole | 685, 674 and 674 ns a segment became 528, 531 and 550 on 4 M segments. On 15 M, 676 and 672 became 511 and 511 | The three builders and a region's zones on one thread, old and new in turn. The bytes are the same there, and on Porto and Malta |
| A driver's `Rewind` lies beside its track and is loaded ahead, and a fix that is on time skips the checks of its clock | Matching took 1,563, 1,823 and 1,674 ns a fix, and now 1,363, 1,472 and 1,409. `bench/counts` went from 11,657 instructions to 11,396 | `kestrel_bench traffic` on 4 M segments with 270,000 drivers, from the 100th to the 150th second, both at once. The hash of the speeds is the same |
| Regions read their backlog while they are restored, and their calls fall into step | The kernel's copies from files and sockets, on all three machines, took 3.3, 3.4 and 3.2 s, and now 2.6, 2.4 and 2.7 | The profiles of the cuts below. In a simulation, five regions make 65 calls at most where they made 300 |
| After a restart, a region seals once it has 8 s of new probes. Until then it does not yield, and that seal neither queues behind other regions' replays nor shares its cores with more matching | First requests that timed out fell from 4, 9 and 12 of 29 to 1, 1 and 1 | The leader's log in those cuts, with the other changes too |
| The leader asks again at once when a new owner's request times out | Up to 4.4 s | A simulation |
| An owner makes no copy if its callers have stopped waiting by the time that the job has a thread | Not timed on real nodes | A simulation shows that none is made |

All together, in turn on one cluster. The newer program also had some changes to query nodes, and the 40 s is of a region that started twice.

| Seconds from the start | Before | Now |
|---|---|---|
| The last degraded answer | 29.9; 35.6; 36.9 | 26.9; 27.4; 32.5 |
| The first batch since the start is in a snapshot | 31.3; 35.8; 39.7 | 29.8; 31.1; 33.3 |
| The last region has caught up | 24; 40; 29 | 22; 26; 28 |

**Reading ahead matters more at full size, by count.** A call makes the store scan 4 MB of each log, whichever regions it names. So a machine's scans grow with its regions times the whole feed: 50 regions and 45 s of 2 M probes a second are 76 GB, which is about as much CPU as their matching.
Regions whose checkpoints are equally old now share those scans. That was not run at full size. A starting owner may hold 24 bytes of probes for each segment meanwhile.

**The invariants.** A layout's bytes and the speeds do not change. Batches are matched once, in the same order and in turns of the same size, however far ahead they were read. Only the last read in the queue can say that the input has reached the present.

## Wrong guesses, and what was not built

- **Less CPU was expected to show at the end, and did not.** With only the first two changes and the shared reads, answers were degraded for 30.5 and 39.1 s, against 30.8 and 33.9. Regions that had caught up after 15 s had no seal after 22. Each job of a seal waited behind a round of other regions' slices, and a seal that missed its request's 20 s was made again.
- Sealing earlier and not yielding was not enough either: 33.2 and 32.2 s, against 32.2 and 36.1. The gain came once the first seal had its own queue, and matching paused for it.
- **The newest probes cannot come first.** Every snapshot must cover what the last one did, and a seal's coverage is a prefix of each log. A driver's older fixes would also go to spare tracks, which changes the speeds. Taking the last seal's speeds in place of the replay, as after lost probes, would lose the cars in its jams.
- **Layouts in the node's folder** would spare 3 to 4 s here, where a disk is as fast as memory and a machine has one core. They are 70 bytes a segment, which at 250 MB/s is 280 ns, and eight cores now build them in 60. They would also need checks, sweeping, room, and the same regions as before. `map build --layouts` gives the same gain where the disks are fast.
- **A checkpoint every 15 s** would spare a quarter of the replay. But checkpoints are 9% of an owner's CPU in calm, and a young one brings a replay of tracks with it.
- The first stage's 9% were won back in time, but not in instructions. They were mostly three cache misses in a row, to find a `Rewind` in a hash table.

## What stands in the way

- A traffic node that came back a moment after another [got no region](late-traffic-nodes.md). That is fixed.
- Regions that have sealed go on matching and sealing at full priority. On the busiest machine they took the core from the last ones, which caught up 8 to 11 s after the first. Making them yield was not tried, as the leader takes an owner that is 7 s late for stalled.
- Regions could be dealt by their probes, which their last seals do not tell.
- From the last seal to the last degraded answer, 1 to 5 s pass for the round, staging and the lease.
- In calm, an owner's profile is flat. With a period of 15 s, matching is 47%, handing on its results 16%, estimating 13%, checkpoints 9% and the border 6%. The search is 12%, and no other function is over 5%. [The floor](probe-costs.md#down-the-flat-profile) stands, so machines that were 80% busy gain about a tenth at most, and still have no room for a lost zone.
