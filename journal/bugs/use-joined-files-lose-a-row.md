# Joined files with no header lost a row

Status: fixed. Since 0.11.1, [a file that may be cut or joined is refused](../joined-speed-files.md).

Found by a tester (a model) while trying to break the fix of [`use-push-misreads-rows`](use-push-misreads-rows.md).

**Seen.** After `cat a.csv b.csv`, where the first had no last line end, a speed of 301000000002 km/h was taken with exit
code 0, and the second file's first row, a closure, was lost. A probe file lost a row in the same way.

**Cause.** Any speed was rounded to the highest, and without a header a row could have any number of cells.

**Fix.** A speed over 1,000 km/h fails the file with its line. Without a header, a row with more cells than the first row
and than the known columns is bad. A row that runs on from a speed file's rate or comment looks like a comment
with commas, so the map decides: the file fails if a cell's last digits and the next cell are nodes that a road joins, and [a speed follows](week-sound-speed-file-refused.md).

A tester (a model) then found that a speed such as `30.0` took the next node as more decimals, and the closure was still
lost. Such a row has a node for its rate and a number for its comment, and now fails the file.

The same tester lost a row where the very first line of a probe file held two, which passed for one with more columns.
A second time that is followed by two numbers now gives the row away. Beyond the known columns these may be true cells, so
there the first line is bad only if the next is narrower, or if there is none. A header within the first line fails the file.

**Tests.** `Overrides.RowsThatMatchNothingAreCountedWithTheirReason`, `Overrides.ARowThatRunsOnFromASpeedsDecimalsIsRefused`,
`ProbeReader.RefusesTwoRowsOnOneLineWithoutAHeaderToo`, `ProbeReader.RefusesTwoRowsOnTheFirstLine`,
`ProbeReader.TakesFurtherColumnsWithATimeAndAPlaceForNoRow`,
`Overrides.AClosureThatRunsOnFromARateOrACommentIsNotLost`.

**What cannot be seen.** `65,66,30` that is cut to `65,66,3` has the very bytes of a whole file with no last line end, which 0.9.0 takes.
`Overrides.AFileThatIsCutWithinItsLastCellSetsNoWrongSpeed` is expected to fail.

**Cost.** A file that used a huge speed to mean "as fast as can be" is refused. So is a true row that has decimals in
its speed, a whole rate over 1,000 and a bare number as its comment. In a probe file with no header whose further columns hold
a time and two numbers, the first row waits for the second line, and is refused if it is the only one.

What is expected to fail [cannot be told apart](../joined-speed-files.md).
