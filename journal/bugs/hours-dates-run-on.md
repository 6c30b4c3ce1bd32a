# `Dec 28-03` held all year, and `2027 Dec 24,Dec 31` repeated every year

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** Unit trials of the parser.

**Cause.** An end day took the month of the start, and each date of a list was read alone.

**Fix.** An end day below the start day is in the next month. A date with no year follows the one before it.

**Tests.** `OpeningHours.HoldAtTheTimesThatTheyName`.

**Cost.** None.
