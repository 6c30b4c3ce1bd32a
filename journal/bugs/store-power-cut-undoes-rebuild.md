# A power cut made a node distrust a disk that it had just rebuilt

Status: fixed. Found by a tester (a model) while testing 0.5.0.

After a loss of writes the sync mark has to go down, and the lower number was only in the page cache. It is now synced when
it goes down, which is after the write that stores the distrust, and at each opening.

Test: `RocksDiskTest.SyncsItsMarkOnlyWhenThatGoesDown`. Cost: two more syncs at a start.
