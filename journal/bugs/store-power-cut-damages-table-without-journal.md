# On ext4 without a journal, power cuts damage the table

Status: open. Found by a tester (a model) while cutting the power of all three ingest nodes under load. It is in 0.6.0 too.

**Seen.** After `e2fsck`, tables were set aside or had lost synced writes, at 4 starts in 75 cuts. Where that hit two nodes at once, the store
waited for `members salvage`. With a journal there was none in 74 cuts. No blob was damaged.

**Cause.** Not found. The file system may reuse blocks before their freeing is on disk, or the cut, which copies a loop image, may be to blame.

**Fix.** None was tried.

**Test.** None: it needs loop mounts, and shows in about one cut of 20.
