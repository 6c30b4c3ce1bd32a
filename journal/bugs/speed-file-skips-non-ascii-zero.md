# A speed in other digits is taken for none

Status: fixed. Found by a tester (a model).

**Seen.** A row whose speed was `０` or `٠` was skipped as having no speed, so its closure was not made.

**Cause.** A cell with no ASCII letter or digit counted as empty.

**Fix.** Beyond ASCII, only a dash or a no-break space does. Any other such cell is a malformed number, which fails a speed file.

**Test.** `TextTable.TakesADashButNoForeignDigitOrWordForAMissingNumber`.

**Cost and wrong turns.** At first it also [refused probes](foreign-blank-loses-probe.md) with such a cell.
