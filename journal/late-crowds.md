# An upload comes at once, and a feed keeps coming

## The problem

0.11.0 judged a place [by the fixes' own times alone](feeds.md). By those, an upload, a late feed and a lost feed can be the same input, so it erred both ways.
[A new feed that was 640 s late](bugs/young-late-feed-looks-prompt.md) passed as fresh for a minute, and [an undeclared upload](bugs/traffic-backfill-degrades-live-feed.md) degraded a healthy town for 65 minutes.

## The rule

**A late crowd is left out only if it looks like a backfill, and the feed that was there before it goes on. Otherwise the usual drivers are the most that there can be, with it or without.**

It looks like a backfill if it has history, which is fixes that are over five minutes late, and all of it came within ten minutes. So does an overdue crowd that has ended within about an hour.
The feed goes on if half of its usual drivers, half of the most that it had in the last 22 minutes, and at least three, were under way in the last five minutes. An upload is never learned for good.
What comes with it is left out [only as far as its history explains it](bugs/upload-hides-lost-batched-feed.md).

Each late count's name now has the half minute in which it came. So the census still merges in any order, and no owner keeps a state of its own. `Arrivals` sums the counts by that time, and finds the largest crowd.
An earlier release takes such a name for just another counter, and its own late counts are never left out.

This deleted `learn_opening`, `outgrow` and the stored `opening_minutes`. But it added more than it deleted: the two rules of 0.11.0 for overdue drivers and for settling stay, as the fallback for what is in doubt.

## Options

| Question | Option | Outcome |
|---|---|---|
| What tells a new, late feed | The largest crowd heard, by own times | Not built. A burst in a feed's first minute has the same fixes, and must not mark |
| | [Late ticks count at once](../experiments/late_opening.patch) | Changed ages on 7 of 48 seeds of `Ages.AreTheSame*` |
| | A crowd that came late and lately counts at once | Changed ages on 9 of 12 seeds |
| | Only if it has brought three quarters of all since it began, and a few phones are ahead of it | Chosen. None of 120 |
| How large that crowd is | Its largest tick | By reading, a short burst in a feed that is always late would mark for 22 minutes |
| | The mean of its ticks, each weighed by its drivers | Chosen |
| Before the crowd's first tick | Its sightings set the usual drivers | A crowd that only passed marked a place at its edge, on 4 of 30 seeds of `TripsOnSeeds` |
| | They hold the place's time back, in a round in which late ones came | Chosen |
| What is an upload | The largest late crowd, if it has history | A small upload hid the loss of a feed that was 45 s late, on 12 of 68 seeds |
| | The largest crowd of history | Chosen |
| When the feed goes on | A quarter of it is under way | With 95% of the cabs late, the marked pickups fell from 99.94% to 99.88%, as one cab was a quarter in the outskirts |
| | Half of it, and three | Chosen |
| Where the time of arrival is kept | With each place | Not built. It depends on rounds and on the order of neighbours' news, and must be carried over maps |

## A feed keeps pace

At first every crowd had ten minutes to prove that it was no upload. [A late feed passed as fresh for all that time](bugs/ramping-late-feed-passes-as-fresh.md).
But an upload comes faster than it was driven, so its fixes differ in lateness, while a feed's are all about as late.

**A crowd whose fixes differ in lateness by under five minutes is a feed once such history has kept coming for two and a half, until it ends.** Lateness that under a quarter as many have as the commonest does not count.

| Question | Option | Outcome |
|---|---|---|
| How soon | At once, as in 0.11.0 | Not built. [The backfill that a tester sent](bugs/traffic-backfill-degrades-live-feed.md) keeps pace for 125 s, and must not mark |
| | After five slots, the least that lets that pass | Chosen. A longer backfill at a feed's pace now marks its place until about three minutes after its end |
| From when | From the first slot in which it has a quarter of all drivers | A feed that grew from fewer had to wait again |
| | From the start of the unbroken run of slots with any history, if the crowd itself has come for a minute | Chosen. Where some phone is always late, that is after a minute |
| How to tell the pace | The variance of lateness | Not built. By arithmetic, 4% of the phones with very slow clocks make a feed look like an upload |

The same test says whether [all parts of an upload](bugs/upload-in-parts-ages-healthy-town.md) are left out, or only the last. This deleted the limit of a quarter, and added more than that.

## What it costs

- A sender that is over 11 minutes late, and joins a living feed, is marked from its third minute and not at once. Until then it cannot be told from a backfill, and answers rest on as many drivers as before.
  If it is lost within the hour, the mark ends within minutes.
- A census keeps seven more minutes of counts, and a late feed has a count for each half minute in which a tick's fixes came.
- After a move between an owner of 0.11.0 and a newer one, a neighbour may count the late drivers of the replayed seconds under both names.

## Measurements

`kestrel_bench feed-loss` ran on San Francisco's cabs before and after, by cab and with an id for each fare. The healthy feed and both losses gave the same figures to the last digit.

| Marked pickups with 95% of the cabs 12 minutes late | First week | Second week | By fare: first week | Second week |
|---|---|---|---|---|
| Before | 99.942% | 99.912% | 99.941% | 99.956% |
| With half of the usual drivers | 99.942% | 99.866% | 99.930% | 99.954% |
| With half of the most that there lately were too (chosen) | 99.942% | 99.905% | Not run | Not run |

The last row can only add marks to the one before it. It is 5 pickups of 76,918 short of the first.
A probe takes 2.3% more instructions in `kestrel_bench counts`, with other changes in between. It was 5.1% while each place summed empty slots too.
The run on the cabs is mostly the closing of rounds, and its CPU time rose from 460 and 470 s to 550 and 568 s, on a busy machine.
On real processes, a new feed was 640 s late, with one car in 30 that was 560 s late and one in 30 that was 740 s late. 0.11.0 gave unmarked answers from second 10 to 74, and this change gave none.

With the rule of pace, at three minutes, the cabs were run once more by cab. In the first and second week, 99.942% and 99.910% were marked when 95% were late, and 0.018% and 0.026% of the healthy feed.
A loss of 95% marked 99.52% and 99.40%, and one of 85% marked 90.92% and 87.31%. The first week's two are up to 0.1 below the manual's figures. No fix is late in those runs, and the code before this rule was not run beside it.
A probe then took 11,682 instructions in `bench/counts`, which is 3.3% over its budget, with other changes in between.

## What stays

- An upload that comes in a feed's first 90 s, or comes again after ten minutes, is in doubt and marks as before. So four tests of `Bursts` and `Uploads` still declare theirs. The others that 0.11.0 had to declare no longer do.
  Leaving out any brief crowd that has been silent for five minutes, whatever came before it, was tried. A new place's sender of late batches, five or eight minutes apart, then passed as fresh between them, which two cases of `LateBatches` and one of `FirstLateBatch` showed.
  A longer wait was not tried. It would still end the mark of such a sender's loss within the hour for which it is promised.
- [An upload of under six minutes](bugs/short-upload-hides-young-loss.md) is not recognized.

## Tests

`LateCrowds` draws feeds, wrong clocks, uploads and late senders, amid takeovers and switches of maps, and compares a town with a twin that hears no such crowd.
It passed on 120 seeds, as did `Ages.AreTheSame*` and `SmallUploadInAYoungPlace`, whose scenes are unchanged.
