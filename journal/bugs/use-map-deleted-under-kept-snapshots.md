# Nodes deleted a map while its snapshots were still kept

Status: fixed.

**Seen.** Found by a tester (a model) while switching to a map, rolling back and switching to a third. An answer from the
second map, under a minute old, could not be exported, and an archive that had been away skipped its snapshots.

**Cause.** Nodes kept only the maps that the newest snapshot named.

**Fix.** An ingest node keeps the file of each map that one of its stored snapshots has, and gives it out. It does not
keep the map open. Tools ask the ingest nodes for a map that no node has open.

**Tests.** `MapFolderTest.GivesOutTheFileOfAMapWithSnapshotsUntilTheyAreGoneOrRoomIsWanted`, and the export in
`test_maps_of_earlier_switches_are_let_go`.

**Cost.** Such a map stays on the ingest nodes' disks for as long as the history. It goes early if a new map needs the
room. An ingest node that is new or rebuilt does not fetch it.
