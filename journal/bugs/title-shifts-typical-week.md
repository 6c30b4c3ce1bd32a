# A title shifts a vendor's week

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** A title with "monthly" or "Sweden" in its third cell moved the week by days, in silence.

**Cause.** [Following a header](typical-week-misread-in-silence.md) took any leading line for one.

**Fix.** Only a line that names both nodes, or is as wide as a row, gives a layout.

**Test.** `WeekTest.AVendorsWeekGoesByItsHeaderAndLosesNoRowBeforeItsFirstSoundOne`.

**Cost and wrong turns.** Nothing.
