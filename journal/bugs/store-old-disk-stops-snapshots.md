# After a start from an old disk, the third node stopped snapshots for good

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The third node had trimmed its logs by a manifest that the others never saw. Every read from the newest manifest was then
`skipped`, which publishers and owners take to mean that they are behind.

A floor always comes from a manifest that a majority knew. So when a majority knows none that covers it, `Forks` reports
that and writes the floor off. A reader that is as far as the newest snapshot gets past it. One that is behind is still told.

Tests: `DiskStory.AfterAForkReadersGetPastWhatOnlyALostSnapshotCovered`, and `ingest_disks_test.py`. No cost.
