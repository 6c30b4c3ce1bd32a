# A lost zone stays one lost zone

## The problem

In [the first whole run](continent-load.md#the-first-whole-run), 50 s without a zone became an outage of all traffic. Three rules fed each other: a traffic node
took any region, ingest nodes adopted those that were late, and one late region refused every batch that had a probe for it.

## Room

A node divides what it has allocated, with its part of the map, by its regions' segments. It is given regions up to 90% of what it could have, and loses some beyond 100%.
A constant would be wrong at once: the cost follows the drivers, and it halved while this was written.

The hard part is what is left over. The store drops a batch only when every region has matched it, so one idle region fills the disks at the rate of the whole feed.

| Option | Outcome |
|---|---|
| Leave them idle | At 2 M probes a second, all pushes are refused after two minutes |
| Give them to ingest nodes | That was the loop |
| Reject their new probes | The old ones still pin the log, which is trimmed only from its start |
| Put their probes aside in blobs | A new stored format, and the promise of 120 s is broken. Not built |
| **Regions take turns** | The log stays short, and the promise holds. Every region is older, and each turn costs a takeover |

With 2 M segments, 200,000 drivers and `--owner-memory 360MB`, one zone of three was frozen for 70 s. Six of 33 regions did not fit. No batch failed. Answers were at most 34 s old, and
59 s after the thaw. **Turns went on after the zone was back,** as a segment then took 650 bytes, against 460 in a cluster with no fault and 520 after one takeover. The heap's holes and the
replays' buffers are the suspects. That cluster had been over 70% full.

## Rules that went

| Rule | Now |
|---|---|
| An owner that is 30 s behind and not gaining gets an adopter, and so does each late region of a busy one | Only a node that seals nothing at all |
| The store refuses a batch if one of its regions has waited 65 s, and the intake if one needs 30 s to clear | One rule, for batches that are mostly for such regions. If a region stays so for 30 s more, every batch with a probe for it is refused |
| A new owner's restore counts as slow matching, which made backlogs look too long | It does not count |

Accepting a slow region's probes for ever would fill the disks, and so refuse everybody after all. Rejecting only its probes was built first, and held up no other region.
But senders take a rejected probe for a bad one, so [they lost those](independent-tests.md#slow-regions-split-batches-and-shut-roads). Storing the rest and failing the call would store it again at every try.
So **a region that stays far behind still holds up mixed batches,** though 30 s later than in 0.8.0. In the simulated cluster, a sender of those got 88 acknowledgements in 105 s, against at least 104.

## Waits in a takeover

With 12 M segments and 800,000 drivers, the leader and the owner of 5.7 M segments were frozen just before a round. All nodes shared four cores with other work, so only the idle waits are certain.

| Seen | Cause | Change |
|---|---|---|
| Fetching a checkpoint took 5.05 s | A blob was asked of the frozen node | Calls leave a node when the view does: 0.13 s |
| Later takeovers still waited 1.7 to 6.7 s | A replay that starts before the history asks every node, and put those that answered last | Silent nodes stay last, and are not asked for a fuller reply |
| By reading: a first seal repeated the last owner's | It came as soon as the replay was over | It waits up to 5 s for the logs' end |
| By reading: [13 s in a return](checkpoints.md#takeovers-at-the-missions-density) | A new owner's old seal ended the round before the former owner's fresh one came | The round waits for the former. A node takes one region at a time |
| The leader that woke deposed its successor | Its own pause counted as the other's silence | It does not |

The longest wait from acknowledgement to a snapshot was 20.4, 23.4 and 23.4 s without the first change, and 16.1 s with it. In the return it was 8.9 s. No batch failed and no answer was degraded.
Of those 16.1 s, the restore took 3.5 and the replay 2.6. The period, the verdict and the switch take nearly 10, so **15 s needs idle cores for each region that moves.**

With the machine's load average at 100 and not 35, the same takeover took 28 s, and answers were up to 47 s old. Still no batch failed. The return then left a second gap, probably as an owner that had never caught up
did not stay on as the former one. It now does, which was not timed. One more run was void: the disk filled, and batches failed before the fault. Its young places were degraded, with "no recent probes".

## The degraded quarter

It was not reproduced. By reading, a seal may hold a jam that was last heard of 540 s ago, and a region is degraded whole once that is 600 s. So a region that is over 60 s behind can be,
in a cluster that has run for ten minutes.

## After a power cut

Owners now replay from a checkpoint, which is up to 30 s more than 0.8.0 did. In a switch, the next map's owners started at the same time. They now wait, for up to 20 s, until the served map is dated.
With no switch, `bench/power_cut` at 2 M segments and 600,000 drivers took 15.4 s for 0.8.0, 16.6 s before these changes and 16.8 s after, once each on four crowded cores. So that is no quicker.

## Ingest nodes' CPU

`bench/ingest` at 2 M segments and 490 batches a second, once each:

| Syncs | µs a probe | Acknowledgement p50, ms | A sender with four batches in flight, by arithmetic |
|---|---|---|---|
| **1 ms apart for each batch, up to 16** | 2.40 | 9 | Up to 1,000 a second |
| [3 ms, up to 32](../experiments/rarer_syncs.patch) | 1.34 | 45 | 333 |

So a sync and its pushes cost about 0.8 ms. From 1,000 batches a second on they are 16 ms apart already, and the patch would save under 0.1 cores. It would thus slow `probes push`
to spare cores that a full load needs anyway. The cost at a quarter of the load does not scale: the whole took 2.1 cores, against 1.2.
