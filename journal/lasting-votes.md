# Votes that outlast a restart

## The problem

A voter was one run of a process. After a restart its grants counted for nothing until a snapshot that named the new run was in service, which takes a manifest, its staging and a switch.
Seed 93000 of the check of the promises showed two results: [a restarted ingest node gave no lease](bugs/strict-restarted-member-gives-no-lease.md), and [nor did restarted query nodes](bugs/strict-restarted-voters-give-no-lease.md).
In a stopped store no switch comes at all, so its members *lent* grants to their earlier runs. That took four fixes, and [still left refusals](bugs/stop-ends-with-refusals.md).

## The invariant

**No life grants below what it has promised, in any of its runs, or after it is gone.** A promise is a clearance or a retired sitting. The rules for leases, switches and seats are unchanged, and so are their proofs.

| What a resumed life might break | Why it does not |
|---|---|
| An ingest node's promise | It tells of none, and counts none of its own, until its disk has it. It stops granting the moment it hears of the switch, so the sync runs within the 1.5 s that a switch takes anyway |
| A query node's promise | It promises to stop before a snapshot only after most ingest voters of every earlier one have. So whole grants on S from most of S's ingest voters, asked for after the start, show that it promised nothing beyond S. It needs those for its seat anyway |
| Grants and confirmations that still run | It takes them to have been given at the moment of its start |
| A farewell, or the proof that a life has ended | The vote is erased first. A process that ends with its vote kept leaves no record of its end |
| An operator's `members forget` | It grants only once the newest manifest counts on it. A life that hears that it is gone is replaced, with no restart |
| The promises of another machine that was the member at its URL meanwhile | The store then distrusts the first disk. Its roster keeps the epoch of its last rebuild, and the vote must have the same |
| A restored volume | There are two copies, in the folder and beside the anchor. Both must name the life, and the greater promises count. [Other restores](#restored-machines) end the life |
| A copy of the folder, or another URL | The vote bears the claim on the folder's lock, which has its inode and the URL |

One use of runs was hidden. An ingest node was sure of the snapshot in service while most of its voters *answered*, as those would have told of a switch. A resumed life may have forgotten the switch, so its notes say that.

## Options

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| Let every restarted run lend | A run that is proved to have ended counts as stopped, while its successor grants for it |
| Keep nothing, and ask the peers | With one of three cut off, the other peer need not have heard of the switch that the node let through |
| Sync the query nodes' promises too, as first designed | It needs an anchor for each query pod and a sync on the last step of each switch, and gains nothing, as a seat needs the ingest nodes' word anyway |
| Keep the vote in the store's table | It could not be read before the store is open, and each switch would wait for a sync of the log and then of the anchor |
| Write the target ahead, while it is staged | A restart during staging, which on a large map is most of the time, would lose the vote on the snapshot in service |
| Go on granting until the sync is done | Voters would stop at different instants, and with one of three down calls would wait for the difference |
| Two small files, of which a switch syncs one | Chosen |

The restart in seed 93000 is by SIGTERM, which the design had not allowed for. So an ingest node now says farewell only if it is no member, members are changing, or no query node votes. A query node still does, since a lease needs every query voter.

## What is deleted, and what it costs

The lending is gone: borrowed grants, the 15 s after a stop, and the switch that waited for lenders. Two small parts stay. No switch begins within 3 s of a note from a member of 0.10.0 that lends.
And in a stopped store, whose disks were restored unseen, a resumed life grants nothing older than what may have been in service.

- Votes are kept from feature level 3 on. Below it, a stopped store whose members have restarted on this release gives no leases after a minute. Nor does one in which most members have rebuilt their data or come from copies.
  No promise covers that, as a store stops only after a restore or a salvage that the promises rule out. An upgrade alone stops none.
- If most ingest nodes' syncs take over a second during a switch, the query voters must bridge that time.

A member that is stopped with SIGTERM at first always kept its vote. With no query node, `members set` needs no switch, so two of three could be stopped and replaced in turn.
The next query node then waited for `members forget`, where 0.10.0 served within 2 s. A member now says farewell in just the state in which `members set` does not wait: when no query node votes.

## Restored machines

At first every node kept its vote, and the promises assumed that none was restored with its anchor, or without one, during a split. That promised less than before, since query nodes are disposable.
On real processes it took a few steps. A query node with no anchor said farewell to one ingest node, and was restored in place. It resumed with the other two and got its seat. They then heard of the farewell and switched without it, while it answered from the old snapshot.

| Node | Keeps its vote | What shows a restore |
|---|---|---|
| Ingest | Yes | Its anchor, or a peer that saw it get further, as the promises assume anyway. The store then rebuilds, which ends the life |
| Any, with `--cautious-restart` | No | That option allows a machine to be rolled back with its anchor. The store waits for its peers then, but need not rebuild, so the life would go on |
| Query, with an anchor on a disk | Yes | The anchor, which the manual says never to restore. `kestrel up` gives one |
| Query, with an anchor in memory | Through a crash, but not a reboot | Any restore of a disk takes a reboot, which erases the anchor. The systemd units and the chart give one |
| Query, with none | No | Nothing |

The units first gave each query node an anchor on the root volume, and the chart's could lie in a plain `emptyDir`. Both go back with an image of the machine, and a claim may be restored too.
So they now keep it in `/run`, and in an `emptyDir` with `medium: Memory`. Only a snapshot of the machine's memory brings that back, which is a clone of a running node, and the promises rule that out already.
A vote so outlasts the commonest restart, after a crash or a kill for memory. After a power cut the node begins a new life, as before.

A query node cannot keep its vote safely with no anchor. One that lost power before its farewell and one that was rolled back to that moment have the same disk. They get the same messages too, while the node that heard the farewell is away.
If the first resumes, so does the second. Then nobody may act on a farewell, and replacing all query nodes would stop snapshots for a minute, which is a routine operation. Letting only a majority's record of it count was weighed on paper.
That record would have to be ordered against resumptions on the ingest nodes' disks, which is a protocol of its own, to gain a few seconds after a restart.

## How it is tested

`VotesUnderFaults` splits the cluster, lets one side switch, and has nodes change sides as they restart. It has kills, power cuts, SIGTERM, restores of either volume, stand-in machines, slow and failing syncs, drift and steps of the calendar.
The judge compares the true times at which any node could answer from each snapshot, and shares no code with the leases. It passed 424 seeds, and the older `ServiceUnderFaults` passed 36.

| Planted bug | Seeds of 16 that catch it |
|---|---|
| Votes are not synced; both copies are restored; a rebuild goes unseen | 14; 5; 3 |
| A query node forgets how far it had got, or does not ask | 2; 9 |
| An ingest node grants the snapshot before its promise, or forgets the promise | 10; 13 |
| It promises before its disk has that | 3 |
| It forgets that it confirmed seats | None. A story catches it |
| It forgets the sitting, or its forgetting makes another node sure | None. A test in `ResumedLife` fails for each |

A tester (a model) gave each of five real nodes an ext4 volume on a loop device, and restored frozen images of them 16 times. Each time the restored ingest node met only nodes that had been cut off, and a query node's volume was sometimes restored too.
None of 6,212 answers went back, and none of 1,463 batches or 42 overrides was lost. A store with no anchors that a restore had stopped gave leases for 70 s, through SIGTERM restarts of both running members.

Seed 93000 was run for its first six minutes, once each, on three shared cores. Before, it broke L3, L4, L7, B11, C2 and R5 after its power cut, with 1,426 cases of L7, and L5 once. With kept votes no promise broke.
The check excused 634 misses there because no core was idle. That is no substitute for the whole check on quiet cores.
Its query nodes had no anchors then. The check now gives them one each, as `kestrel up` does, since L7 does not hold just after a restart without.

## The anchor's syncs

A town of 500 drivers sends ten batches a second to the default `kestrel up`. These are the bytes that the kernel counts as written by all its nodes, in GB a day.

| Three runs of 20 s each, in turn | All nodes | Of which votes |
|---|---|---|
| Before | 25.5, 23.9, 25.6 | None |
| With kept votes and a slower pace for the anchor, which does not ship | 20.6, 21.5, 20.6 | 0.21 |

One run with kept votes alone, which is what ships, gave 25.4.

The anchor is synced five times a second under any feed, at a page each time. The pace synced it so only after rare writes or 64 KiB, and otherwise every 5 s.
It was taken back, and is kept as `experiments/anchor_pace.patch`. Under a steady trickle it let a power cut hide a restored volume that lacks the last 5 s of confirmed batches, where the limit is 0.2 s. A fifth fewer writes is not worth that.
What stands in the way of 3 GB is the log: each acknowledged batch syncs at least a page on each of three nodes, which is 10.6 GB a day at this rate.
