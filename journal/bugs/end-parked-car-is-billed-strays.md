# A car that only stands is billed for two stray fixes

Status: open. Found by a tester (a model). 0.9.0 has it.

**Seen.** It stands for seven minutes, and two fixes in a row are 2 km off. `Match` bills over 1 km.

**Cause.** By reading: `longer_step_m` [skips steps under 25 m](bill-wait-and-coarse-clock-drop-true-fixes.md), so the two leaps set the pace themselves.

**Tried.** Nothing yet.

**Test.** None.
