# Of two versions of an object, the older could win

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** Joined extracts served a road that had been closed, and their order changed the map.

**Cause.** Versions were not read, and each collector kept whichever copy it liked.

**Fix.** `OsmFile` shows only the newest copy, also if that one is deleted or is no road. Copies with one version that
differ are chosen by content, and reported.

**Tests.** `Files.OfTwoVersionsOfAnObjectTheNewerCounts`.

**Cost.** Every file is read once more. A file that is unsorted or has repeats is read twice more, and needs 32 bytes
for each object meanwhile.
