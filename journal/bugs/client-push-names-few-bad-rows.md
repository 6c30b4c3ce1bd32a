# Most bad rows were never named

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** 78 of 100 were not.

**Cause.** After the first 20, only every power of two was printed.

**Fix.** Each is named. Rows that follow one another and are bad alike are named as a range, before their offsets are committed.

**Tests.** `BadRows.NamesEachRowAloneOrInARangeOfItsLike`.

**Cost.** A stream in which every other row is bad logs a line for each.
