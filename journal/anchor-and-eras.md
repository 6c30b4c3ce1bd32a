# Anchors and eras

[A safe default](safe-default.md) has since given every ingest node an anchor in memory, and lets none vote on its own disk's word. An anchor on another disk is now [synced before each vote](bugs/anchor-misses-last-batches.md).

## The problem

Three known ways to lose confirmed data, and two to give stale answers in silence, had two causes.

- **A node kept all evidence of its progress on the volume that is rolled back.** [The proof](lost-data.md#what-stays) that two nodes cannot tell a restored volume from a dead third node
  holds only under that assumption. Query nodes were the only outside witnesses, and they know snapshots and orders, not batches.
- **Whether an operator had given data up was inferred** from epochs, members and the distance between ids. Each fix to that inference had left a narrower hole.

So there are now two invariants. A disk that is behind what its node once confirmed never votes. And only an operator's later era excuses missing data.

## The anchor

| Option | Outcome |
|---|---|
| Hear a peer of every majority after each start | Safe with no outside state. But with one of three down, any crash needs an operator. Offered as `--cautious-restart` |
| Sync an anchor before every vote | Exact, but adds a second sync in series to every push |
| Sync it beside the store's write | After a power cut the anchor may then be one write ahead of a sound disk, which looks just like a roll-back |
| Write it after the store's sync and before the vote, and sync it five times a second and before an order is confirmed | Chosen |
| Map the file into memory | A page fault can wait for the file system's journal on the replica's loop, and a full disk gives SIGBUS. One `pwrite` on the thread that has just synced the table has neither fault |
| A default path for every `kestrel node` | In a container it would vanish at each start, and every restart would then count as a move. `up`, the units and the chart each know a lasting place |

The first design gave a missing anchor no verdict. But the most usual restore puts the volume on a new machine, where there is no anchor. So the roster notes once an anchor has been synced, and a disk whose anchor is gone
counts as a copy. A changed serial number of the device does the same, unless an anchor that is still on its own device shows the disk to be current. So attaching disks anew costs nothing if the anchors
stay, and otherwise the store starts once all voters answer.

A node with no peers used to trust any disk. It now waits for a salvage if its anchor is ahead.

The mark is a cluster, a node and two rising numbers, in `base/anchor.h`, so that query nodes can anchor their votes with the same file.

### What stays

- A machine that is rolled back in place, with its anchor and on the same devices, has the same state and gets the same messages as one that lost power at that moment. The brief asks that one to
  restart with one peer of two. So both do, unless `--cautious-restart` is set. Query nodes still stop the store if they can. `LostData.GoesUnseenIfTheAnchorAndEveryWitnessAreLostToo` is the expected failure.
- A power cut can take the last 0.2 s of marks with it. A volume's snapshot that lacks only the batches of that time is then the same case. Orders are not affected, unless a holder's anchor takes over 0.5 s to sync.

## Eras

Manifests and confirmed orders name their era, and query nodes repeat it in their notes and their folders. The store then needs no inference: the era is given up, live or unknown (`store/replica/eras.h`).
`has_given_up_log_of`, `is_from_before_init` and the rule that excused any id "in one stretch" with a settled one are deleted.

| Question | Tried or considered | Chosen |
|---|---|---|
| Who labels a snapshot | The node that makes it the target. But its bulletin can hold a snapshot that a salvage has just given up, which would stop the new era | The publisher, in the manifest |
| The shape | A number, or a chain. Two accepted losses at once then make two eras with one number, and a higher number gives up a rival that the operator never saw | Sets of begun and given-up ids, which only grow |
| An excused id above the store's | It used to be *settled*, which also excused later losses below it | It only lifts new ids |
| Two salvaged stores with no query node | Left alone, both confirm for ever | A salvaged store greets the non-members of its own `--ingest`, which its heartbeats call anyway |
| Who yields | Stopping on sight stopped both, as their calls timed out in step | A node that starts yields at once. Otherwise the lower era yields after two sightings and the higher after four |

Rival stores never merge their rosters. Before, the higher ballot won, which is how [a live store yielded to a stale one](bugs/live-store-yields-to-stale-salvage.md). A stopped store keeps its disk.
If query nodes have served both, both stop, as each lacks confirmed data, and the operator chooses. While the loser's nodes still run, the winner's snapshots may not come into service, and its answers age.

What 0.10.0 confirmed names no era. It counts as given up once any loss has been accepted, and as live until then. Manifests and orders name eras from feature level 3 on. The roster's and the notes' new fields need no level,
as 0.10.0 drops them and still gets `settled`.

A query node of 0.10.0 that runs on beside a new `init` names a target with no era and no cluster, which at first stopped the new store. That release's rule is back for such claims alone:
a disk can go back only between two starts, so a store in which no node has restarted has lost nothing. The roster keeps the highest id that was excused so, in a field of its own.
The old rule used `settled`, which would now excuse every later claim with no era in a store that was made from a backup. `NoteWithNoEra.*` tests both sides.

One cost is new. A salvage gives up only the eras that the survivors know. If a query node names another, the store stops, and needs the command once more.

## Ids

After a salvage, ids are 17 minutes ahead of the calendar and used to count by one. Both sides of a fork in that time drew the very same ids. They now rise by one tick in 256 ms, counted from the last manifest's draw.

The design asked for half the calendar's rate. That would use up the margins after a salvage and a restore in 34 minutes, where they had lasted 12 days. At this rate they last three, and a restart still takes longer than one step.
Two salvaged stores draw at the same time, so no rate keeps them apart. Their ids differ in a *lane*, which comes from the salvaged node's place among the old members.

## Targets from before a stop

The roster has a `least_target`: the first snapshot with all that was brought back. A lower target is dropped. A switch begins only once most members have answered since the roll call that they allow its target,
so a holder that was paused through the stop cannot begin one. A query node's first note now has the order from its folder.

## What the tests found

- A round that was under way as the store stopped took the newest id beyond the missing one, and the stop lapsed until that manifest was decided and looked at. On crowded cores a salvage fell into that gap, and was refused. The gap is in 0.10.0 too.
- A query node that two stores told of orders within 250 ms passed on only the second. It now keeps [an order for each log and era](bugs/ledger-seeds-205-and-339.md).
- At first a salvage also gave up the eras that query nodes were naming to it, to spare the operator that second command. So a second salvage gave up a store that still ran, with all that it confirmed afterwards.
- A query node that starts in a stopped store does answer if the store still has the snapshot in service, under the grants that members lend. Those are the running nodes' answers, so the runbook was wrong, not the product.
- The first test of a stale target passed without the fix. Its holder restarted, and a target that names a member's last life is replaced anyway. With a holder that is only paused, 10 seeds of 10 fail without the fix, and 16 of 16 pass with it.

## How far it is tested

`Ledger.*` passed 57 seeds under each of its three guards, and the store's random run with restored volumes passed 20. A tester then ran 344 further seeds of the ledger, of which [two fail](bugs/ledger-seeds-205-and-339.md), and 918 of the random run, which all pass.
Those are mended. The ledger then got two harsher mixes, in which holders are lost for good and losses are accepted. All five passed 704 runs, with 1,813 restores, 578 salvages, 126 accepted losses and 93 changes of members.
The harsh ones had passed 807 more before the last fix. The stories catch the planted bugs. The ledger alone needs many seeds for that, and missed an ignored anchor in 4 and ignored rivals in 8.
A tester (a model) then ran seeds 400 to 618: 1,092 runs passed and none failed, with 2,797 restores. `DiskStory.OfTwoSalvagedStoresOneStopsWhenTheyMeet` catches ignored rivals.
With [kept votes and the paced anchor](lasting-votes.md), 59 seeds from 20001 on passed all five mixes.

A tester (a model) then ran 3590 new seeds, each under one of the five mixes, in blocks of ten. Four failed, all in the two mixes in which only a query node guards the store. None failed with anchors or `--cautious-restart`.

| Seeds | Code | Failed |
|---|---|---|
| About 2,680 from 40000 on | a4623a82 for the first 1,870, and then with a first fix | Two [lost an override in silence](bugs/ledger-later-fork-excuses-lost-order.md), which is mended. In one the test's operator broke the runbook |
| 910 from 50000 on | With the whole fix | One [stalls the store](bugs/ledger-restore-across-members-set-stalls.md), which is open |

## What the anchor costs

Three ingest nodes and a query node ran on four cores and one virtual disk with no journal, on a busy machine. One caller sent 200 batches of 50 probes, and then 30 overrides of the whole map, one after another.
Each variant ran three times, in turn. Bytes are those that the kernel counts as written, for one ingest node.

| | Push, median | Push, p90 | KiB a push | Override, median | KiB an override |
|---|---|---|---|---|---|
| 0.10.0 | 3.8 ms | 5.2 to 5.3 ms | 4.0 to 4.3 | 327 to 346 ms | 33 to 36 |
| No anchor | 3.8 ms | 5.3 to 6.1 ms | 3.9 to 4.0 | 330 to 345 ms | 32 to 35 |
| With an anchor | 3.8 ms | 6.0 to 6.5 ms | 4.0 to 4.1 | 305 to 346 ms | 38 to 41 |

Both calls wait for timers, which hide a short sync. A disk that syncs slowly, or a full load, was not measured.


Seed 93000 of the check of the promises was run for its first 245 s, which hold the restored volume, on crowded cores and with anchors. A2 and B4 held, and no receipt broke S6. L3 and L7 still broke.
