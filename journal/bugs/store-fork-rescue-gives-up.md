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
