# A plan for one closed street depends on more roads the larger the map is

Status: its test passes since searches [head for known roads](../forecasts.md#the-first-call-with-avoid). The table was not measured again. It cost only time: an owner plans again when a closure changes in any run of 4,096 segments that its plan has read.

On square grids with regions of 10,000 segments, for seven single streets each, on a busy machine:

| Junctions on a side | Runs in the map | Runs read | CPU for a plan, ms |
|---|---|---|---|
| 200 | 38 | 18 to 26 | 8 to 12 |
| 400 | 155 | 22 to 53 | 11 to 15 |
| 600 | 350 | 29 to 85 | 11 to 15 |
| 1,000 | 975 | 46 to 146 | 7 to 13 |

So the work is bounded, but it is spread further. The cause was not traced, and real maps were not measured.

**Test.** The last expectation of `Limits.APlanForOneClosedStreetLooksOnlyNearIt` was expected to fail, and now holds.
