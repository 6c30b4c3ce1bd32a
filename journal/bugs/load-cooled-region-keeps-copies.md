# A region that has cooled keeps its extra copies

Status: open.

A copy made for a hot region goes only when its memory is needed, so a region stayed on 55 of 64 nodes, in 16 teams. Each
copy costs its node the work of staging. No answer is affected, and no node exceeds `--max-segments`.

No fix was tried. [Teams](../teams.md) removed the timers for shrinking, and an overload must not pass for a region that has cooled.

`Placement.ARegionThatHasCooledLosesItsExtraCopies` is expected to fail. The old limit, 3 copies and one for every eight
nodes, is below the number of teams, so the test allows one for each team in place of the 3.
