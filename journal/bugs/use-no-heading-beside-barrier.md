# Three metres change the time of a driver with no heading too often

Status: open.

`GpsNoise` moves a point from a junction by up to 3 m, and allows 0.1% of times to change by over 30 s. For Porto's sources with no heading it had 0.088%. New rules for
ramps and narrow roads renumbered the segments, so the same seed drew other junctions, and gave 0.168%.

The test's 10,000 junctions hold only 10 to 17 such places, which is too few to tell those figures apart. With 150,000, whose standard error is about 0.009:

| Per cent changed, Porto | 0.8.0 | Now |
|---|---|---|
| Sources with no heading | 0.118 | 0.137 |
| Sources with a heading | 0.050 | 0.043 |
| Targets with no heading | 0.035 | 0.044 |
| Targets with a heading | 0.012 | 0.011 |

So 0.8.0 missed the limit too, and passed by its sample. Whether it has become worse is not clear.

Of the 17 places, three are far from any road where a car may stand. At the other 14, the two points are on roads that no turn joins there, as at a barrier, a
ban or a dead end beside a street. A car [must be on one side](use-driver-jumps-barrier.md) of those, and nothing tells which. Counting ways in as equally near within 3 m and not 2 gave 0.135%.
A driver's earlier fixes would tell.

Test: `GpsNoise.MovingAPointByThreeMetresRarelyChangesATimeByHalfAMinute` expects this one share to stay under 0.2%, and to miss 0.1% on 150,000 junctions. On 10,000 it passed by chance, at 0.090%, once roads were cut beside toll booths.
