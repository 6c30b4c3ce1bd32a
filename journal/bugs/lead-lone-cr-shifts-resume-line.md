# A lone CR shifted the line to resume from

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Resuming with `tail -n` skipped five rows.

**Cause.** Every CR counted as a line.

**Fix.** It counts only in a file whose first line ends in a lone CR.

**Tests.** `TextTable.CountsALoneReturnAsALineOnlyIfTheFirstLineEndsInOne`.

**Cost.** In such a file, rows that only a CR parts share a number.
