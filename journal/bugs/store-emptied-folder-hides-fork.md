# Emptying a restored node's folder can hide its fork, and lose overrides for good

Status: open. Found by a tester (a model) while trying to break [the fix for false reports](store-false-report-of-a-fork.md).
It is older than that fix.

**Seen.** A node [went on from a volume's snapshot](store-old-disk-loses-override.md) while a peer was down. Its folder was then
emptied, and the peer returned. The peer noticed no fork, and an acknowledged closure never came back. That happened in 4 of 4
runs in which the two sound nodes were cut from each other for 8 s, and in 1 of 5 in which the nodes only started in turn. With
the cut but without the emptying, the closure came back.

**Cause.** By the code, a blank node takes its list of starts from one peer's roster. If that is the peer which was away, the list
lacks the forked start. `Roster::merge` then replaces the other peer's list by it, since its epoch is newer.

**Not tried.** Merging the lists by epoch, both in the survey and in `Roster::merge`.

**Test.** `DiskStory.AForkIsNoticedThoughTheRestoredFolderIsEmptiedAfterIt` is expected to fail.
