# Python's Fleet dropped a fix's radius and kerb

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** With `radius_m` or `curb`, every node ignored the Fleet's hints: 31 s for 169 s.

**Cause.** It listed the fields to keep, where the C++ one lists those to drop.

**Fix.** Both now drop just the fields that a hint stands for, so a new field is kept. It costs nothing.

**Tests.** `test_a_fleet_keeps_every_field_that_a_hint_does_not_stand_for` in `place_test.py`.
