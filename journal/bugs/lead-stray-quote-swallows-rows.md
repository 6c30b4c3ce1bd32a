# A stray quote swallowed rows that had an empty quoted cell

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** 3 of 20 sound rows were stored, with exit code 0.

**Cause.** A line was tested for being a row only between its quotes, and `""` cut it into pieces.

**Fix.** The test reads up to the first quote that is not doubled.

**Tests.** `TextTable.AStrayQuoteSwallowsNoRowWithAnEmptyQuotedCell`. Its first form passed without the fix, as one piece still had two numbers.

**Cost.** None was seen.
