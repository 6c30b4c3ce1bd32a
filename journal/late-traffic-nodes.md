# Traffic nodes that come back a moment late

## The problem

At a platform's full size, 0.11.0 had no new probes in a snapshot for 70 s after a power cut, refused most pushes from the 50th to the 190th second, and gave answers that were 240 s old. Only two of its three traffic nodes had come back. The logs show that the machines were not short of cores at first.

| Seconds after the cut | What happened |
|---|---|
| 5.7 | One traffic node had just been taken for silent, as had every query node. The other reported, and was given all 31 regions |
| 5.8 | The first was heard again, and got none. Balance moves a region only after 20 s, one at a time, and not while it has a backlog of its own |
| 8 to 33 | One node restored 31 regions, which took up to 52 s each. The other used 0.02 cores |
| 33 to 68 | Ingest nodes adopted eight regions, and gave them back. That took about 2 cores of the one busy machine |
| 84 | Eleven regions had stalled for a minute, and went to the other node, to start again. Four of them had just caught up |
| 129 | Six of those started a third time, as their probes had been trimmed |

The planner gives an ownerless region to the lightest node that it knows at that moment. Machines never boot within a tenth of a second of each other, so this is the usual case after a real power cut. The earlier runs started all nodes at once.

## What was changed

**A traffic node that has no region takes its share at once, while no region has caught up.** It takes only regions that have matched nothing yet, and none that a follower has just inherited. A node restores its regions before it matches any, so a node that comes early finds nearly all of them movable, and one that comes too late to help finds none.
The share goes by size. A node that has any region takes none in this way, so no region moves to and fro.

**A node drops the queued jobs of an owner that has ended.** It used to restore the regions that it had lost.

The runs have 6 M segments in 28 regions, 750,000 drivers, and three machines of one core. The power is off for 3 s. The second traffic node starts 0.3 s after the leader has heard the first, and the third 0.5 s later. The programs ran in turn on one cluster, on a shared machine whose load fell meanwhile.

| Seconds from the start | Before | Dealt again | And jobs dropped |
|---|---|---|---|
| Regions on each node after 8 s | 28, 0, 0 | 13, 7, 8 | 13, 7, 8 |
| The last degraded answer | 49.2; 34.9; 51.1 | 19.7; 24.7 | 17.6; 18.2 |
| The longest wait of a batch for its snapshot | 49; 49; 50 | 21; 26 | 17; 17 |
| The last region has caught up | 46; 46; 48 | 17; 22 | 13; 15 |

The last column's runs came later than the middle one's, so part of that gain may be the machine's. **Neither change helps if all nodes come back together,** and neither was run at full size.

A tester, which is a model, read two more faults in [the earlier changes](restore-and-replay.md). Each now has a test, and neither was timed.

- A queued read kept the whole reply that it shared with other regions, so a quiet region that read ahead could hold 512 replies. Beyond the first twelve, a read now keeps a copy of its own bytes.
- An undated region paused its matching for every attempt at a first seal. It now pauses only for the first.

## What was not built

- **Waiting for all traffic nodes before dealing.** The leader does not know how many there are, and a node that never comes would cost every region the wait.
- **Moving regions that are replaying.** With k nodes at work, one more gains only if it comes in the first 1/(k+1) of the time, and the planner does not know how long that will be.
- **Sparing a stalled region whose owner says that it has caught up.** An owner that cannot store its seals says the same.
- **Making sealed regions yield, and dealing by probes.** There was no time to test either.

## What stands in the way

A later run at full size had the earlier changes but not these. Its three nodes happened to report together, and the regions were dealt evenly. Times count from the nodes' start.

| Phase | Seconds |
|---|---|
| Until the first request for a seal | 8 |
| The first region is restored, half are, and the last is | 15, 21, 30 |
| The first has caught up, half have, and the last has | 26, 36, 60 |

No region was adopted or started twice in that minute, and the machines had under one idle core of eight in most samples. So **12 s is missed by far, for want of cores.** In the first 20 s of the restore the kernel took 2 to 4 cores, while each traffic node grew by about 10 GB. The last four regions were all on one machine, and ended 9 to 13 s after the others.
In the next minute regions moved for the sake of balance, one of them twice, probably because their loads were still those of the replay.
