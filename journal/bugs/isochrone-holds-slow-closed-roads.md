# Under closures, an isochrone holds roads that take much longer

Status: fixed. Found by a tester (a model).

**Seen.** With 5% of Porto's ways closed, `Matrix` gave over 240 s for 58 of 13,000 points in areas of 180 s. On 11 grids with a third of their roads closed, it gave up to 642 s. There, every such point was on a closed road, in an inbound area.

**Cause.** An inbound area counted both directions of a closed road, where `Matrix` takes the nearer way out. An outbound one left a cut-off road blank, so that it took after the nearest drawn road, where `Matrix` moves the pickup to the nearest that a car can get to and leave.

**Fix.** From feature level 3 on, such a road is cut into slices. Both ends of each are moved by `start_clear_of` or `end_clear_of`, as a `Matrix` moves them, and the slice counts as its worse end does. Judging by the middle left points within 5 m of the jump wrong.

**Measured.** 25 areas of 180 s on Porto, with one random point on each segment. These are the points in the area for which `Matrix` gives over 240 s, before and after.

| Ways closed | Direction | Held | On closed, cut-off or shut-in roads | Within 10 m of a place in time | Placed on another road | Other open roads |
|---|---|---|---|---|---|---|
| None | Inbound | 15,298 | 0 | 5, 5 | 7, 7 | 2, 2 |
| None | Outbound | 14,912 | 0 | 10, 10 | 3, 3 | 1, 1 |
| 5% | Inbound | 11,832 | 26, 0 | 18, 11 | 10, 11 | 1, 1 |
| 5% | Outbound | 12,096 | 8, 0 | 16, 10 | 8, 3 | 1, 1 |
| 20% | Inbound | 8,227 | 61, 4 | 48, 29 | 16, 9 | 1, 1 |
| 20% | Outbound | 8,164 | 74, 2 | 29, 16 | 12, 8 | 1, 0 |

**The points on open roads** occur with nothing closed too. Nearly all lie within 10 m of a place that is in time, which squares of 4 m cannot part, or are points that `Matrix` places on another road than their own. About 1 in 10,000 is neither, and was not traced.

**A failed attempt on those.** A square in which a reached and an unreached street meet could count as not reached. On the same 150 areas, these are the points that are held and take over 240 s, and those that are left out and take under 135 s.

| An unreached street's vote | Far, but held | Near, but left out |
|---|---|---|
| As a reached one's | 122 | 405 |
| Twice that | 99 | 479 |
| Four times that | 94 | 500 |

Each point that is mended costs three others, and three quarters stay, so it was not kept. An area in the plane cannot part a bridge from the street below it.

**Tests.** `Isochrone.AnInboundOneHoldsNoRoadFromWhichAMatrixTakesMuchLonger` and `Isochrone.UnderRandomClosuresHoldsAlmostNoRoadForWhichAMatrixTakesMuchLonger`.

**Cost.** Moving a pickup is a search. An outbound area took 2.2 ms with nothing closed, 4.8 ms with 5% of all ways closed and 12 ms with 20%. Slices of 25 m in place of 60 m took about twice as long. Inbound areas took 2.2 to 2.5 ms.
