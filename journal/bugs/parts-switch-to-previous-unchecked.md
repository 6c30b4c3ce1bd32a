# A switch to the previous map was not checked

Status: fixed. Found by a tester (a model).

**Seen.** The earlier file was staged by mistake, and bicycles were lost without `--force`.

**Cause.** `MapDesk::check_switch` passed the previous map.

**Fix.** It is checked like any other.

**Test.** `test_a_switch_to_the_map_before_is_checked_like_any_other` in `history_test.py`.

**Cost.** None.
