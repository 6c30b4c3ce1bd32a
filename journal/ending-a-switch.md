# Ending a switch under load

## The problem

The first snapshot of a new map had to cover, in every region, all that any part of the last snapshot did. That included the orders, which are read to the end of the logs in every round.
So a region whose seal took longer than a round could meet it only if the served map's snapshots repeated the last one entirely. An order ended that pause, and forbade the next for 10 s.
With an override every 7 s, a switch at an eighth of the mission's size took 131 and 161 s, and its backlog had been gone for 70 s when it ended.

All the while the served map was sealed in every round, each seal a checkpoint, and in a pause those seals were thrown away. The next map's regions that had caught up were sealed in every round too, at a higher pace than those still starting.

## The design

**A seal is made only if some snapshot needs it, and only probes have to be covered.**

| Phase | The served map | The next map |
|---|---|---|
| The next map is starting | Sealed in every round, with a checkpoint every 30 s | A region that has caught up is sealed in every third round |
| The switch is due, in its first round | Its seals stand | Sealed |
| Later rounds, for up to 30 s | Its seals stand | A seal that covers the served map's probes stands |

A seal that stands takes new overrides by a reseal, and is resealed after 12 s anyway, which keeps its owner at work. If the reseal fails, as for a vendor's new speeds, the region is sealed anew.
Snapshots of the pause are ordinary ones, so orders, backups and changes of voters need no rule of their own.

The store's rule is weaker from feature level 4 on. A new map's regions must cover the probes that any old region did, and only its orders must cover the old orders. Receipts, trimming and ages rest on the former alone.
A seal does not list the closures of other regions, so the leader notes with each seal what its request had of those and of speed files, and a change causes a reseal.

## Options

| Option | Why not |
|---|---|
| Keep the store's rule, and reseal only | Each committed order still moves the mark, so it ends only for seals that take under 9 s |
| Store a lower coverage for the orders in a pause | Salvage and the settling of logs read that coverage |
| No checkpoints until the next map is placed | Every switch would take one round more |
| Checkpoints in every round until each next region has sealed | That is most of a large switch |
| Give drivers a place, to choose them by | A seal must not tell who was where |

## Runs

The cluster is an eighth of the mission's: 7.5 M segments, 750,000 drivers, three machines of one core, and an override every 7 s. All of it shared 14 GB of memory. Each row is one run, and the changes were not measured apart.

| | Query nodes | Seconds for each move | The least free disk, in MiB | Pushes refused |
|---|---|---|---|---|
| Before | 3 | 53, and the roll-back was stopped after 130 | 901 in the first move | From the second move on |
| After | 3 | 41, 53, and the third had not ended at 200 | 1,143, 1,075, 914 | For 24 s in the third |
| After | 1 | 43, 48, 53, 54 | 1,149, 1,066, 1,008, 989 | None |

Both runs with three query nodes failed as the maps' pages were evicted, and the simulator stalled with the nodes. An earlier such run had 13.9 GB of the 14 in the processes' own memory. The disks were not short in either.
So only the last row shows four moves, and there is no run of the old program to set beside it.

A traffic node took about 1.5 GB in calm, and at most 1.9, 2.2, 2.3 and 2.5 GB in those four moves. That growth is not traced. Of a move, about 8 s pass before the next map is placed, and 20 to 28 s go to restoring and replaying.

## Wrong guesses

The first version asked only a member of the region's crew for the reseal. In simulation an adopter was dismissed just after its seal, and the override then waited 12 s for the slow owner. The leader now asks the seal's maker.

## Cost

The round in which a switch is due takes in no probes unless it succeeds. Below feature level 4, as in a rolling upgrade, a pause only frees cores, and a switch whose seals take over 4 s ends once the upgrade has.
