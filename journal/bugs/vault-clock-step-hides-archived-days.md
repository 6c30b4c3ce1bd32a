# A step of the clocks hides archived days from the export

Status: fixed. Found by a tester (a model).

**Seen.** All clocks were three days ahead for 12 s. `speeds export --archive --day` for that day then exited with 0, and had none of the 6 later snapshots.

It has the cause, the fix and the test of [the archive's other fault with ids](read-archive-dated-by-snapshot-ids.md).
