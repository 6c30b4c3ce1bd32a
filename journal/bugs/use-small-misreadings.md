# The commands and the Python client misread or refused five plain inputs

Status: fixed. Found by a tester (a model) while trying the clients as the manual describes them.

**Seen.** `--way 010` closed way 8. Python sent a probe with `lon=None` as longitude 0, and refused a list that mixed points with and
without a heading. Under a header, a comma in a comment failed a speed file. `eta` did not say that a point had been moved or was far
from its road.

**Cause.** CLI11 reads a leading zero as octal. Protobuf reads an absent number as 0. NumPy takes no ragged list. The reader counted cells
even where the last column is free text.

**Fix.** Every integer option is decimal. Python sends a missing coordinate as NaN, and pads headings. A comment may hold separators, unless
a part of it is a bare number, which may be a shifted cell. `eta` lists both kinds of point.

**Test.** `overrides_test.py` and `clients_test.py` in `tests/end_to_end`, and `TextTable.UnderAHeaderACommentMayHoldSeparatorsButNoRow`.

**Cost.** None.
