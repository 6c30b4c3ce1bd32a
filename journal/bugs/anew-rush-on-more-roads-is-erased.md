# A fleet that uses more roads in the rush makes a road's times too short

Status: fixed in 0.11.0, by [a table of plain sums](../week-table.md). The tests below now pass, and `WeekScenes` covers the kind. A worse form was never released, and is gone. Found by a tester (a model).

**Seen.** Four roads of a flow take 3 times free flow in the rush, and else 1. Three are heard only in the rush. The fourth is forecast at 1.93 and 0.65 times, unmarked.

**Cause.** A road's mean includes the hours at which it was driven. The three pass for slow roads, and raise the flow's mean, of which the hours are read as multiples.

**Tried.** [Scaling each lesson by its roads' means](week-fleet-on-other-roads-skews-flow.md) gave 1.47 and 0.98, so half the true time in the rush. It was undone.
Another attempt divided each road's pace by its lesson's multiple of the flow's hours before it joined the road's mean. That needs no new format. The test's road went from 2.21 and 0.80 to 2.96 and 1.05,
and two tests of [a moving fleet](week-fleet-on-other-roads-skews-flow.md) came right too. But five tests of vendors' weeks failed, and a newly driven free road beside a slow one went from 1.26 to 1.68.
By reading, roads that are mostly driven alone would all get their flow's pace. It was not kept, or scored on the real cabs.
A whole fix has to fit roads and hours together, and so to store at which hours each road was driven.

**Test.** `MixedWeek.ARoadThatIsDrivenOnlyInTheRushLeavesAnothersRush` checks the ratio of rush to calm, and has an expected failure for the time.
