# An archive in an existing folder was open to other users

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** The user `nobody` read every file.

**Cause.** Only a folder that the command made was closed.

**Fix.** Each day's folder is closed as it is made. The given folder keeps its mode, as it may be a home folder or `/tmp`. Exports and backups are for handing on, and keep the mode of a folder that exists.

**Tests.** `Archive.ClosesEachDayToOtherUsersThoughItsOwnFolderIsOpen`.

**Cost.** `explain` must run as the archiver's user.

The case later failed again, as the new file with the cluster's id was open to others. It holds nothing of drivers, and is now closed too.
