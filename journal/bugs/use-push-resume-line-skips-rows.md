# `probes push` named too late a line to resume from

Status: fixed. Found by a tester (a model) while pushing a file whose lines end in CR CR LF, as Python's `csv` can write them on Windows.

**Seen.** With 1,000 of 3,000 rows confirmed, it said to push again from line 2,001. Doing so with `tail` left out 1,000 rows.

**Cause.** That line end counted as two, and other tools count one.

**Fix.** It counts as one, in every file that Kestrel reads.

**Test.** The case with `\r\r\n` in `tests/base/text_table_test.cc`.

**Cost.** None.
