# A member of a team carried up to 1.85 times the mean

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

In simulation, with 19 nodes in teams of four and five, one node could stay far above the mean for over a minute. The test
had been changed to a mean over 10 s and ran one seed. It failed on others.

There were two causes. The planner judged by single reports, in which a small region is mostly noise, so it gave up needed
copies of the largest one. And room takes 4 s to make, during which further moves filled it again. Loads are now averaged
over 3 s, a team makes no other move while it makes room, a copy that its region needs is not given up for a denser one,
and an idle member also counts as uneven.

| Seeds | Before, of 16 | After, of 40 |
|---|---|---|
| A node's mean over 10 s, against all nodes' | 0.72 to 1.52 | 0.92 to 1.07 |
| The busiest node in the worst 250 ms | 1.94 | 1.36 |

Averaging alone left the worst at 1.91. `Placement.LeftOverNodesReinforceTheTeams` now runs eight seeds.

Still open: about one seed in six passes the old limit of 1.3 for a moment. A region with one copy in its team cannot shed
a burst. `NoMemberOfATeamIsFarAboveTheMeanEvenForAMoment` is expected to fail.

Other thresholds were tried over 40 seeds. None made the worst case better, so none was kept.

| Design | Seeds over 1.3 | Worst |
|---|---|---|
| Today's | 7 | 1.36 |
| A region needs a further copy from 0.95 of a fair load, not 1.05, and can spare one below 0.85 | 19 | 1.74 |
| The same at 0.9 and 0.75 | 18 | 1.57 |
| A member gets help from 1.03 times the mean, not 1.06 | 2 | 1.79 |
| A further copy from 1.0, and help from 1.04 | 9 | 1.84 |
| A copy makes way for an overloaded region's if the rest would carry up to 0.95 or 1.15, not 1.05 | 7 | 1.36 |
| A copy makes way for a denser region's only below 0.7, not 0.9 | 7 | 1.36 |
| A member gets help after 2 s, not 0.5 | 14 | 1.95 |
