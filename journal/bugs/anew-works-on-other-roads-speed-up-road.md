# Road works on its neighbours make a free road too quick

Status: fixed in 0.11.0, by [a table of plain sums](../week-table.md). The tests below now pass, and `WeekScenes` covers the kind. Imports in which every car is alone on its road keep part of the error. Found by a tester (a model).

**Seen.** Ten roads of a flow are heard for two weeks. For the last four days nine take 3 times free flow. The tenth is always free, and is forecast at 0.67 times on the other days, unmarked.

**Cause.** Hours hold paces, and are read as multiples of the flow's mean. When some roads' means rise, each hour that has not been heard since shrinks for the others. By reading, that fades over weeks.

**Tried.** [Dividing roads by their lesson's multiple](anew-rush-on-more-roads-is-erased.md) took the test's road only from 0.77 to 0.83. [Scaling by which roads were driven](week-fleet-on-other-roads-skews-flow.md) left it as it was. Storing hours as multiples needs a new format.

**Test.** An expected failure in `MixedWeek.WorksOnOneRoadSpeedUpNoOther`.
