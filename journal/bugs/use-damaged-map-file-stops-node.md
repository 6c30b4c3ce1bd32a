# A damaged `--map` file stopped a node that had its own copy

Status: fixed.

**Seen.** Found by a tester (a model) while restarting nodes with a truncated file. Nodes of every role exited, also with
an empty file. A missing file was reported too, but that did not repeat.

**Cause.** The node read the file's header to learn the name of its copy.

**Fix.** It warns, and starts from the newest sound map in its folder, as it did for a missing file. With none it fails as before.

**Test.** `MapFolderTest.StartsFromItsOwnCopyIfTheFirstMapsFileIsDamaged`.

**Cost.** None.
