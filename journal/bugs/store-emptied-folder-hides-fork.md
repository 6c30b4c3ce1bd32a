# Emptying a restored node's folder can hide its fork, and lose overrides for good

Status: fixed. Found by a tester (a model) while trying to break [the fix for false reports](store-false-report-of-a-fork.md).
It is older than that fix.

**Seen.** A node [went on from a volume's snapshot](store-old-disk-loses-override.md) while a peer was down. Its folder was then
emptied, and the peer returned. The peer noticed no fork, and an acknowledged closure never came back. That happened in 4 of 4
runs in which the two sound nodes were cut from each other for 8 s, and in 1 of 5 in which the nodes only started in turn. With
the cut but without the emptying, the closure came back.

**Cause.** A blank node takes its list of starts from one peer's roster. If that is the peer which was away, the list
lacks the forked start. `Roster::merge` then replaced the other peer's list by it, since its epoch is newer.

A seeded test of forks lost acknowledged overrides in 12 of its first 24 seeds. Besides this cause, there were these:

- A start on the lost side with its clock ahead has a higher epoch than the forked one. The peer then took the fork for old news.
- Only six starts were remembered, so a seventh restart hid the fork.
- By reading: if the lost side has the higher snapshot ids, its snapshots win, and it is the other side whose orders are left behind.
- By reading: the rescue could compare its manifest with a snapshot of its own side, find nothing lacking, and drop it.

**Fix.** Lists of starts merge by epoch, a node's own included, and each start that is news is checked (`starts.h`). A start with
a cutoff that a later one has passed over is a fork too. Starts stay until every voter has heard of them, up to 64. Any node that is
given a decided manifest which does not follow its own keeps its own for the rescue. The rescue waits for a later snapshot.

**Tests.** `DiskStory.AForkIsNoticedThoughTheRestoredFolderIsEmptiedAfterIt`, `AForkIsNoticedThoughTheLostSideHasTheHigherEpochs` and
`Forks.LoseNoChangeOfEitherSide`.

**Cost.** Rosters have a new field, `heard_through`. While a voter is away, each restart of a node adds about 40 bytes to every
message between members, up to 2.6 kB. A node of 0.6.0 or earlier still replaces lists.
