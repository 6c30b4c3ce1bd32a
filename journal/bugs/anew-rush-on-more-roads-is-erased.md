# A fleet that uses more roads in the rush makes a road's times too short

Status: open, as in 0.9.0. A worse form was never released, and is gone. Found by a tester (a model).

**Seen.** Four roads of a flow take 3 times free flow in the rush, and else 1. Three are heard only in the rush. The fourth is forecast at 1.93 and 0.65 times, unmarked.

**Cause.** A road's mean includes the hours at which it was driven. The three pass for slow roads, and raise the flow's mean, of which the hours are read as multiples.

**Tried.** [Scaling each lesson by its roads' means](week-fleet-on-other-roads-skews-flow.md) gave 1.47 and 0.98, so half the true time in the rush. It was undone.
Dividing a road's pace by its hour's multiple before it joins the mean was not tried. That changes every road's mean, and needs scoring on the real cabs.

**Test.** `MixedWeek.ARoadThatIsDrivenOnlyInTheRushLeavesAnothersRush` checks the ratio of rush to calm, and has an expected failure for the time.
