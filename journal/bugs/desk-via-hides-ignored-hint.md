# A damaged previous hint in a via was not listed

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** The reply had no entry in `ignoredHints`.

**Cause.** Only sources and targets were looked at.

**Fix.** The source is listed, with a reason that starts with `via[0]:`, as in `unplaced`. So no field is added. Each source costs one more test of an empty list.

**Tests.** `test_every_call_lists_a_previous_hint_that_it_ignores` in `place_test.py`.
