# `probes push` stored a cut row, and read joined files by the first header

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** Half a last row was stored as a fix 4.6 km away. After `cat a.csv b.csv`, speed and heading were swapped.

**Cause.** `TextTable::next` checked only for too many cells, and knew a header only if it equalled the first.

**Fix.** A later header holds for the rows after it. One that cannot be used, or that is glued to a row, stops the
command with its line. A last row with no line end and fewer cells than the header and every earlier row is bad. A cut
within the last cell gives the same bytes as a whole row, so nothing can see it.

**Tests.** `ProbeReader.RefusesARowThatWasCutShort`, `ProbeReader.FollowsTheHeaderOfEachJoinedFile`.

**Cost.** A whole last row that alone leaves out optional cells now needs a line end.
