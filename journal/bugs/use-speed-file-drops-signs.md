# `override load` read a speed without its characters beyond ASCII

Status: fixed. Found by a tester (a model) while loading files as spreadsheets save them.

**Seen.** A speed of `−1`, with a true minus sign, was loaded as 1 km/h. `５0`, with one wide digit, closed its road. `SetOverride` refused both.

**Cause.** The command made a space of every such byte, so that a comment could be in any encoding.

**Fix.** A line of UTF-8 is sent as it is. In any other line such bytes become `?`, but for a no-break space.

**Test.** `test_a_mistake_is_named_and_changes_nothing` in `tests/end_to_end/overrides_test.py`.

**Cost.** None.
