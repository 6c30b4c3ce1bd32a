# A vendor's week is misread in silence

Status: fixed. Found by a tester (a model).

**Seen.** A file whose header began on Monday was shifted by a day, one with `to` before `from` slowed the other direction, and spoilt rows at its start vanished.

**Cause.** Every line before the first sound row was skipped as a header, unread.

**Fix.** A header's order of nodes and its first day are followed. A line that starts with a number is a row, and fails the file if it is spoilt.

**Test.** `WeekTest.AVendorsWeekGoesByItsHeaderAndLosesNoRowBeforeItsFirstSoundOne`.

**Cost and wrong turns.** Only English names of days are known. The tester also saw this reader refuse decimal commas and joined files, which it still does, with an error.

**Widened.** A header whose days are out of order, as when the week begins at 04:00, is now refused, and so is a leading row whose node is a word such as `#N/A`. Decimal commas, bars, a trailing separator and joined files work. `WeekTest.AVendorsFileIsReadByItsHeaderOrRefused` shows it.
