# The backup command of 0.10.0 saved no week of 0.11.0

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** After an upgrade, a nightly `kestrel backup` of 0.10.0 reported success and replaced a sound backup with one that had none of the week's blobs. The restore reported success too, and a trip of 359 s took 102 s.

**Cause.** The node gives a backup's fields, and the command works out which blobs to fetch. The old one did not know a week's tables. Nothing compared a backup's blobs with its names.

**Fix.** The node lists every blob in a field that the commands of all releases fetch, so the old command now saves a whole backup. `init --from` refuses a backup that lacks a blob, unless it is given `--accept-data-loss`. A backup no longer replaces one that has a week or an override which the cluster has lost. [The design](../one-list-of-what-is-confirmed.md) has the options.

**Tests.** `Backup.NamesEveryBlob*`, `Backup.ThatLacksAnyBlobIsNoticed`, `Backup.IsReplacedOnlyByOneThatHasLostNothing`, `EmptiedCluster` in `backup_test.py`, and `last_release_test.py`, which restores what the old command has saved.

**Cost.** A backup is 8 bytes longer for each blob, and the command reads the earlier backup once before it replaces it.
