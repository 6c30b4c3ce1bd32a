# After a power cut, a drained node was given regions

Status: fixed. Found by a tester (a model) while cutting the power of all nodes.

**Seen.** In 4 of 4 restarts of every node, the drained one was given all five regions, and had them until 3 s after a majority of ingest nodes was back. No answer was wrong.

**Cause.** Drains are kept in snapshots, which a node gives out only once a majority has confirmed its disk. The leader places regions before that, to save time.

**Fix.** Until then, an ingest node reports the drains in the newest manifest on its disk. Since that disk may be old, the leader heeds them only for nodes that serve no region.

That failed if no disk had opened by the first plan, or none that had the drain. So a drained query node also keeps the file `drained` in its own folder, and reports
itself in the same way.

A node with no such file still kept its regions if the leader's disk opened after the first plan, which failed the test on crowded cores. The leader now heeds its own disk for every node that came to it with no region.

**What stays.** Until such a disk opens, a node gets regions if it is no query node, has lost its folder, or was away when it was drained.
`Drain.HoldsAfterAPowerCutWhileNoDiskHasOpened` is expected to fail. It is a part of the known fault K41.
A node that was away when it was drained has the same folder, and sends the same heartbeats, as one that was never drained. Only an ingest node's disk tells them apart. So a leader that gave it no region before one has opened could give none to any node.
Loading regions is [most of a recovery](../restarts.md), which already misses its promise of 20 s at full size, and would then begin later. No snapshot is given out before a disk has opened, so the drained node answers no call in that time.

**Test.** `Drains` in `ingest_disks_test.py`, and `Drain.HoldsAfterAPowerCutThoughTheLeadersDiskOpensAfterItsFirstPlan`.

**Cost.** A node whose drain was undone while it or that disk was away gets no regions until a majority is back.
