# On ext4 without a journal, power cuts damage the table

Status: partly fixed. Found by a tester (a model) while cutting the power of all three ingest nodes under load. It is in 0.6.0 too.

**Seen.** After `e2fsck`, tables were set aside or had lost synced writes, at 4 starts in 75 cuts. Where that hit two nodes at once, the store
waited for `members salvage`. With a journal there was none in 74 cuts. No blob was damaged.

**Cause.** Not found. The file system may reuse blocks before their freeing is on disk, or the cut, which copies a loop image, may be to blame.

**Fix.** RocksDB now syncs with `fsync` in place of `fdatasync`, and allocates no room ahead. In four runs each of up to 250 s, side by side, a node
started damaged 16 times in 146 cuts before, and 3 times in 189 after. The two settings were not tried apart.

**What stays.** Those three. Each node noticed its loss and rebuilt, but two at once would still stop the store.

**Test.** `RocksDiskTest.SyncsItsLogWithTheInode` holds the first setting. What stays has no test. It needs root and loop mounts, which a
test that is killed would leave behind. It shows in one cut of 60, so a run of a minute would mostly see nothing. The simulated disk has no
file system, and with the cause unknown there is nothing to model.

**Cost.** The median push of 200 probes took 3.8 and 4.9 ms in two runs of 600 on a shared machine, against 3.5 and 3.9 ms before.
