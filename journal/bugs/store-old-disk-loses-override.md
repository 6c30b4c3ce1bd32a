# A start from an old copy of a disk lost acknowledged data

Status: fixed, unless every query node is away too or has [lost its folder](store-restart-hides-old-disk.md), where that is [impossible](../lost-data.md#what-stays). Found by a tester (a model) while testing 0.5.0.

A restored node and a peer that had been down made a majority. The third node then threw its newer data away, and the
receipt of a batch that was never read said covered.

The roster now holds a hash of the inode number and birth time of `table/SYNCED`. A folder in which it differs is
distrusted. Copies count as sound only when every voter is a witness, so folders that were all moved still start.

A volume's snapshot keeps both numbers. To the two nodes that are up, it is the same as a third node that died when the
snapshot was made, and two nodes must then go on. This entry once concluded that no fix could keep answers from lacking the data while that node is
away. But query nodes know better, and [the store now stops](../lost-data.md). The rest is in `forks.h`: each start says how far its disk had got, and the peer that returns notices. It
appends the forgotten batches again, and `OverrideRescue` enters its last table of overrides again. Receipts beyond a
writer's cutoff fail with `data_loss`.

Orders about maps are given again too, through the same check of closures as a new one. A switch that would reopen a road
which the other side has closed is left out and logged: both were acknowledged, and only one can hold.

Two things cannot come back. One is an override whose version the newer snapshots have
[declared void](store-fork-rescue-gives-up.md). The other is a batch that only the lost snapshots had read. Every node deletes a
batch within a minute of a snapshot's covering it, as the limit on keeping positions demands, and at that time no node can know that a
fork will follow. What is left are the lost side's speeds, which cannot be taken apart into probes. Batches that a node does still
hold are now handed on: it used to let its peers skip all that the lost snapshots covered. The rest is
[recorded as lost](store-receipt-covers-lost-batch.md), and `kestrel status` reports it.

Tests: `DiskStory.ACopiedFolderWaitsForThePeerThatKnowsBetter`, `FoldersThatWereAllMovedStartOnceAllAnswer`,
`AfterAForkThePeerThatReturnsStoresAgainWhatWasForgotten`, `Forks.BatchesThatTheLostSideStillHoldsAreRead`, `ASwitchOfMapsComesBack`,
`ASwitchOfMapsComesBackOnlyIfItReopensNoClosedRoad`, and `ingest_disks_test.py`.

The widened simulation found two faults in 2,400 seeds. A copied folder was reported as a fork, though it had rebuilt. And
the copies of both voters of an earlier time started as that cluster; they now wait for the other nodes of `--ingest`. If
`--ingest` is as old as the copies, nothing can tell them, and the simulation leaves that out.

Cost: a copied folder needs both its peers. On a file system whose inode numbers change at each mount, a restart of all
nodes needs every voter. A header between members grows by up to about 250 bytes for each member.

**Since 0.11.0.** An [anchor](../anchor-and-eras.md) now shows a restored volume with no query node, and the node waits. Only a machine that is rolled back with its anchor still goes unseen, unless it restarts cautiously. Tests: `AnchorStory.*`, `AnchoredVolume.*`, `Ledger.*`.
