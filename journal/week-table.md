# The week as a table of plain sums

## The problem

0.10.0 stored a mean for each road, and one for each flow and half hour, and read the second as multiples of the first. That is wrong whenever roads and hours are not driven evenly.
Four open bugs were of that kind: [a fleet on other roads](bugs/week-fleet-on-other-roads-skews-flow.md), [more roads in the rush](bugs/anew-rush-on-more-roads-is-erased.md),
[road works](bugs/anew-works-on-other-roads-speed-up-road.md) and [a taxi lane's rush](bugs/week-loan-replaces-lanes-rhythm.md). Probes, imports, vendors and the cars' week were also blended into that one mean.
Thirty commits tried to unblend it, with two stored sides, four negative slots as tags, a simulated round trip through the other map, and a ledger of damage.

## The design

| Choice | Other options | Why |
|---|---|---|
| A sum for each road and half hour, with 8 kinds of day | 4 kinds, as in the prototype | Pooling belongs in the fit. A vendor's market day and a change of clock stay exact |
| The owner fits, and stores the result | Each reader fits | Readers only multiply, so the fit can change with no feature level. A lost fit is no damage |
| A table for each origin | One for each import | Daily imports would need folding together, and a repeated file could then no longer be found |
| Tables are carried at a switch, and marked as inherited | Project from the first map each time | That map may be gone. A roll-back is the former week plus the tables that are not inherited, with no echo |
| The loan is a stored table | Read the cars' tables at each fit | A region of the next map has no lenders yet, and a lesson would wait for their blobs |
| An old week is a prior that is not pooled again | Turn its hours into ordinary sums | Those would be smoothed twice. On random old weeks, every road and half hour now stays within 0.5% |
| Below level 3, new owners leave a week alone | Keep the old writer | It would keep 900 lines for the minutes of an upgrade |

## A lone car, and the bound on memory

A sum for a road and an hour would show when one car leaves home. We considered three ways to hide that.

- Encrypt the table. A backup must open under another secret, so this was not built.
- Keep hours only on roads that two drivers have ever shared. In a dense fleet that is nearly every street, and a sparse fleet would learn no hours. Not built.
- **Fold.** After each fit, a lone passage is divided by its hour's ratio and added to the road. It is also added to the flow's hour, beside what the road's mean gives. Neither sum has both.

The same operation bounds the table, by folding the roads that differ least from their flows. It costs the independence of order, but only for folded passages.

Folding at first made road works worse than before where every car is alone: a mean error of 14.2% on the other roads, against 11.2% in 0.10.0. The slow roads' change went into the flow's hours.
`ChangeWatch` now notices seven passages in a row that are off by 30%, and lets such a road count for a twentieth there. That gave 3.5%. A file's passages have lost their order, so it cannot help an import.

## Scenes

`WeekScenes` draws ten roads of one flow, with random paces, rushes and changes, and three weeks of noisy lessons. [The docs](../docs/measurements.md#accuracy) have the errors.
The old column came from 0.10.0's code on the same scenes, with cars in company, and was within 2.5 points of that for lone cars. Its lanes shared their flow, but had no loan. The fit was adjusted while looking at these seeds.
Single half hours are worse than the means: up to 24% in company, 29% for lone cars, and 92% for lone cars beside road works, where 0.10.0 had 80%.

## What went wrong on the way

Each level of the model smooths what the level above has left. At the edge of a vendor's sharp rush that rang: 32, 42 and 47 km/h, for a true 42.5. The smoothing of single days spread the like days' common remainder a second time,
and now leaves it out. A vendor's sums, which are already means, are also smoothed far less.

We expected the weights to matter on the real cabs. With a tenth of them sending and trips asked the day before, six variants lay between 13.80% and 13.88%: one sweep or six, half the flow's weight, other weights of roads and patches,
and more trust in single weekdays. The last helped most, so a weekday was half believed after three weeks, and not six. That has since [changed](#a-single-jam). It let road works pass into their flow's weekdays, and so to a free neighbour.
A road's own days may now undo that in full. That one choice of weight has seen the cabs' test days.

## How fast today's deviation fades

We took each square's pace in each quarter of an hour, less its mean at that time on the other like days. The covariance between two halves of the fleet has no sampling noise.

| Minutes later | 15 | 30 | 45 | 60 | 90 | 120 | 180 |
|---|---|---|---|---|---|---|---|
| `probes generate`, 150 drivers for 10 days, seed 1 | 0.63 | 0.25 | 0.19 | 0.23 | 0.20 | 0.06 | 0.02 |
| Seed 2 | 0.55 | 0.21 | 0.21 | 0.11 | 0.15 | 0.12 | 0.01 |
| The real cabs | 0.60 | 0.37 | 0.26 | 0.21 | 0.14 | 0.16 | 0.06 |
| 0.10.0: half gone after 37 minutes | 0.71 | 0.55 | 0.45 | 0.38 | 0.22 | 0.12 | 0 |
| **Now: after 18** | 0.55 | 0.38 | 0.29 | 0.23 | 0.13 | 0.07 | 0 |

The number was fitted by eye. This measures squares, and not single jams.

## Real cabs

The fares are those of [the first design](week.md#real-cabs). To save time, every question was asked at the start of a window of two hours, so these figures differ a little from the docs' table.
The run lacked only the last rule, by which a road's own days undo its flow's. Each cell has the median error and the bias, in per cent, from one run.

| | Fares | 0.10.0 | Now | With a tenth of the cabs: 0.10.0 | Now |
|---|---|---|---|---|---|
| Leaving within 20 minutes, answered as leaving now | 3,636 | 13.66, −1.5 | 13.55, −1.6 | 13.85, −2.2 | 13.83, −1.7 |
| Asked 30 to 60 minutes before | 5,758 | 13.34, −1.8 | 13.19, −2.2 | 13.62, −2.9 | 13.50, −3.3 |
| Asked the day before | 22,391 | 13.44, −3.3 | 13.35, −3.6 | 13.77, −4.2 | **13.81, −4.8** |

Five of six are better, and all the differences are small. Departures are up to 0.6 points shorter than before, where they were already too short. One sweep in place of six gave back 0.4 of that.

## Cost

One region of 5.1 M segments was filled with random sums up to its bound: 8.7 M of roads and 8.0 M of flows, or 335 MB in memory. That is 4 GB for 60 M segments, but an owner holds a region's sums only while it fits.
It keeps just the blobs in between.

| | 0.10.0, from [its journal](week.md) | Now |
|---|---|---|
| Adding a lesson | 1.0 s | **12 CPU seconds, and 5 s on crowded cores** |
| Stored each half hour | 24 MB | **100 to 113 MB,** of which answers read 19 MB |
| Reading one half hour's speeds | 0.44 CPU seconds, measured here | 0.32 |

So the largest regions' seals are some seconds late twice an hour. A fifth of that time was the order of the loops that turn rows into columns, which has been changed but not timed again.
The fit has since moved [off the seal's path](#learning-beside-the-seals). Large tables should also take their lessons in batches, which is not built.

The week's sources had 3,330 lines, and now have 4,606, of which 581 only read earlier releases' weeks. The sides, the tags, the echo and the ledger are gone, but the fit, the fold and the prior are new, so **the code did not shrink.**

## Learning beside the seals

The fit stopped both matching and sealing. We ran real nodes on one region of 1 M segments, with two days of probes, a vendor's week, 2,000 drivers and a period of 1 s, across the end of a half hour.

| Three alternating runs | Greatest age in the next 8 s | In the 20 s before |
|---|---|---|
| The fit within the seal | 7.2, 6.7 and 7.7 s | 5.5, 5.2 and 4.9 s |
| The fit beside it | 4.4, 4.3 and 4.3 s | 4.9 s each time |

In a region of 200,000 segments or more, a copy of the keeper now fits lessons and loans. Its result is taken only if the week is still the one that it began from.
Checkpoints keep a lesson until three minutes after its half hour, so a takeover in that time does not lose it. A first version dropped it once the keeper had taken it.
That made the lesson book depend on who had read it, so a replay of the owner's steps gave another state. Now only time and rounds drop a lesson, and the keeper passes over those that it has had. The CPU time and the stored bytes are as before, and a seal still stores the new blobs.
Imports, a lost fit and the upgrade are still fitted within a seal. We did not measure closures, or a region of 5 M segments.

## The import command of 0.10.0

It sends a road's mean and a flow's hours, which are the blend that had the four bugs, and then waits until it can read its sources in a week of its own format.
Keeping it would need a writer of that format at every seal, and its imports would be worse than the new command's. So the cluster refuses its offer at once, and says which command to use.

## A damaged week at the upgrade

Where 0.10.0 had lost its roads' means, it read a patch's hours as multiples of free flow, and so kept its rushes. The prior lost them, as a table's hours are fitted, lent and carried only with its roads.
We could have taught all three about hours that have no road. Instead each road of such a patch gets a sum of a thousandth of a passage, and nothing else changes.
`OldWeek` now loses each blob in turn, half of the time with a second, and asks for the same departures within 0.5%, also on a new map.
That found two more faults. A week without its index lost its roads' means too, and no import could end its mark, as the new code did not know the old hash of its files.

## A single jam

A tester saw a first week take a single jam for usual. To compare on the same scenes, the tests now have a copy of 0.10.0's learning. It gives the errors that 0.10.0's own code gave on seeds 0 to 19: 20%, 16%, 12% and 6.7%.
We added scenes with a single jam, and with one that comes back each week, because after one week the two look the same.

There were two causes. Each of the three levels believed a quarter of what the one above had left of a weekday, which is 58% in all. And one day's passages were enough to give a road hours of its own.
These are the mean errors in the jam's own hours, on seeds 0 to 19, for cars in company that are heard live.

| | Single, in 7 days | Weekly, in 7 days | Single, in 21 days | Weekly, in 21 days |
|---|---|---|---|---|
| 0.10.0 | 66% | 46% | 36% | 36% |
| Before | 99% | 36% | 42% | 28% |
| Believe a large difference less, by a harmonic mean | 92% | 38% | 41% | 30% |
| Flows and roads need more weeks for their weekdays | 79% | 42% | 34% | 35% |
| Believe nothing for the first 9 days, and then as before | 51% | 51% | 42% | 28% |
| **Each level needs more weeks than the one above, and a road's hours do too** | 57% | 49% | 30% | 39% |

We had hoped that the harmonic mean would gain on both. It only moved along the same line, and so did everything else. The fit now leans to the single jam, as incidents are far more common than weekly jams.
[The docs](../docs/measurements.md#accuracy) have 50 other seeds. There a single jam is believed less than by 0.10.0 in 11 of 12 cases. The twelfth is three imported weeks of cars in company, with 42% for 39%.
**The price is that a weekly jam is up to 8 points further off than with 0.10.0.** The four first scenes are better than with 0.10.0 in every column. One moving fleet of lone cars is still 6% off, and imported road works up to 23%.

The real cabs have learned for only 5 to 12 days when they are asked, which we had overlooked. The change made their departures 0.5% shorter on every day. More trust in the region's weekdays did not bring that back.
The cause was that a busy road's mean leans on its lone passages, which are quicker, and its own hours were no longer allowed to make up for that. The mean now leans on them only as fast as the hours are believed.

| Median error and bias, asked the day before | 0.10.0 | Before | With the doubt alone | Now |
|---|---|---|---|---|
| All cabs | 13.44, −3.3 | 13.35, −3.6 | 13.53, −4.1 | 13.44, −3.4 |
| A tenth | 13.77, −4.2 | 13.83, −4.8 | 13.91, −5.3 | **13.88, −4.9** |

With all cabs, trips that leave now are 13.67% off and those an hour ahead 13.34%, for 13.66% and 13.34% with 0.10.0. With a tenth they are 13.85% and 13.52%, for 13.85% and 13.62%.
So the cabs' small gain over 0.10.0 has been spent on the single jam. The last change was made after seeing these days' scores.

### Is that price necessary?

A tester (a model) added scenes of two and six weeks. The price outlasts the third week where each car is alone: 38% for 34% after six. A live table fades, so it never counts for more than 4.3 weeks, and never believes a weekday in full.
An import counts all its weeks, and so errs the other way: a single jam in six imported weeks is 27% off, for 20%.

Seven other settings were scored on seeds 200 to 213. Each cell has the points by which the live error exceeds 0.10.0's after one, two, three and six weeks.

| A weekday's share | Single, in company | Weekly, in company | Single, alone | Weekly, alone |
|---|---|---|---|---|
| **As it is** | −24, −18, −11, −3 | +7, +8, +8, −2 | −23, −21, −17, −7 | +7, +10, +12, +6 |
| Half believed a quarter sooner | −17, −9, −4, 0 | +5, +3, +1, −7 | −19, −15, −12, −5 | +6, +7, +7, +2 |
| 40% sooner | −9, −2, +1, +2 | +3, −1, −4, −10 | −14, −9, −8, −3 | +4, +4, +3, −1 |
| Rising with the weeks and not their square, and 30% later | −5, −7, −6, −3 | +2, +2, +3, −2 | −12, −15, −14, −8 | +4, +7, +10, +7 |

The other four lay among these. None is as good as 0.10.0 on both, and in the first weeks each point gained on the weekly jam costs one to four on the single one. So the fit was left alone.
After one week the price is necessary, as both jams give the same probes. Later it is the price of plain sums, which forget whether a delay came in one week or in each.
A second sum for each hour, such as of squares, could tell them apart. That is a new stored form, and was not tried.

## What could not be deleted

We looked for code that only the old design needs, and found none that may go yet. `history/old` and `old_format` explain old snapshots and open stored weeks.
`SealRequest.former_neighbours` and `cut_out_of_old_week` serve owners of 0.10.0 during an upgrade, and the first is part of the mark by which publisher and owner agree on a switch.
