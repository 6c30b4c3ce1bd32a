# After a long fork, the peer that returned did not bring its overrides back

Status: fixed.

**Seen.** Found by a tester (a model) while trying to break [the fix for old disks](store-old-disk-loses-override.md).
With 250 s on each side of the fork, a closure stayed lost and a removed override stayed back. With 5 s both came right.

**Cause.** Each side forgot ended names after three minutes. The peer's last table no longer had the removal, and the
other side passed over every older version, as it might have forgotten a later removal.

**Fix.** On each side of a fork a voter is away. So the newest 1,000 ended names are now kept until every voter has
counted for three minutes. An override that is passed over all the same is named in the log. Keeping hashes of forgotten
names for ever was rejected, as every manifest would carry them.

**Tests.** `LateChanges.ThoseThatAVolumesSnapshotLacksComeBackAfterALongTime`.
`ARemovedOverrideStaysRemovedAfterItsNameIsForgotten` needs a name to be forgotten during a cut, so it now removes 1,000
other names first.

**Cost.** While a voter is away, a manifest has up to 1,000 more names, of about 30 bytes and the name each.

## Beyond 1,000 names

The same happened once over 1,000 names had ended on a side. While a voter is away, the leader now writes the names that leave the table to blobs (`void_names.h`).
The rescue merges both tables with those. Its orders say up to which version they were checked, and count though their own is void.

Keeping all names in the table would refuse closures at 6,000 while one node is down. Bringing back whatever is in doubt would undo removals.

**Test.** `LateChanges.AndThoughEachSideHasForgottenTheirNames`.

**Cost.** About 25 bytes and the name on disk for each, until every voter has counted for three minutes. A round that drops names rewrites a blob of about 1 MiB at most. Names that a leader of 0.9.0 drops are still gone.

## What cannot come back

**A batch that only lost snapshots had read.** Probes are [kept for under a minute](../../docs/security.md). Until a volume is restored, a run with a fork is the same as
one without, so every node has deleted the batch by then. What is left is the lost side's speeds. Many sets of batches give the same speeds, so nothing can work out what
this one would add to the other side's. Its receipt says `data_loss`.

**A switch that would reopen a road.** One side confirmed a switch to a map, and the other a closure that does not fit that map. No snapshot can have both. The closure is kept,
as the operator can order the switch again.
