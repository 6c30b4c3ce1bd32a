# Each fix counts at its own time

Since 0.11.1, [when late fixes came](late-crowds.md) tells an upload from a feed. That shortens the false marks below, and replaced the rule for a small upload in a young place.

## The problem

A backfill and a late feed are the same input. 0.10.0 [guessed](quorum-of-drivers.md#history-and-late-feeds) by how long an id had been known, and kept only 22 minutes of counts, so it moved later fixes to 18 minutes.
Each guess failed on some honest feed. [Ids shorter than a batch](bugs/ages-ids-of-few-batches-hide-loss.md) made a whole feed look like history, and hid a loss of 80%.
[A very late sender](bugs/ages-rare-late-batches-pass-as-fresh.md) passed as fresh between its batches. The fixes for those gave three kinds of false marks, and a place's age depended on when its first quorum arrived.

## The invariant

**A minute's drivers follow from the fixes' own times alone.** No id's age, cut of a batch or order of arrival enters them. Minutes stay open for the whole hour in which fixes are accepted. Only a declared backfill counts for nothing.

That deleted `Arrivals`, `UnderWay::is_new`, `Presence::counted_at`, the clamp, the counts of joiners, and the rules for history that doubles a feed, began a place or keeps coming.
Two rules about lateness remain. Each looks at how late a fix is, and never at its driver.

| Rule | Why the invariant alone is not enough |
|---|---|
| Drivers at a tick of which over a tenth are *overdue*, that is over 11 minutes late, are usual at once, while that tick is open | Such a sender is always missing from the latest minutes. At 40 minutes late, those outvote its own for good |
| What one upload could have brought is not learned for good. Drivers that came over 30 s late must be borne out 13 minutes on, or by the last hour. Overdue ones must have lasted over an hour | One large upload would else become usual. The real feed then has under a quarter, is not learned, and stays marked for four days |

The second rule rests on one fact: an upload cannot cover more time than its oldest fix is late. The limit is 11 minutes and not 10, so that what `probes push` leaves undeclared is not overdue when it arrives.

## Options

Only the chosen rows were built, but for those with a result.

| Question | Option | Outcome |
|---|---|---|
| How long an undeclared backfill marks | The plain median, as for any sender | Four days, once it fills half of an hour or of a young place's life |
| | Nothing over a minute late is learned in its first hour | A sender of five-minute batches that fails within 90 minutes would be missed for only an hour |
| | Three classes of lateness | Chosen. That holds only for such a sender's first 13 minutes |
| Which overdue ticks count at once | Those at which they outnumber the rest | Built first. By reading, an overdue sender with 40% of the cars was then never usual, and a loss of 80% could pass |
| | Those with over a tenth | Chosen |
| A feed's opening crowd | Those received by the first quorum | Depends on arrival |
| | The first four ticks | A burst at second 20 or 25 would mark for 22 minutes |
| | The first two ticks | Chosen. A burst at second 10 now marks for 22 minutes, which 0.10.0 did not |
| The cost of 64 open minutes | Read all of them in every round | Built first. Three times the counts |
| | Read the older 42 once a minute, or when a fix changes them | Chosen. Neighbours are told only the last 22 minutes and the overdue counts |
| When `probes push` declares by age | Always | A Kafka topic that is always 20 minutes late would pass as fresh |
| | In a file, or a stream's first two minutes | Chosen |

## Senders and sequences

A packed fix has no spare bit. So a part that declares anything gets version 3 and a trailer, with 8 bytes and two for each numbered fix. Other parts are stored as before, and nothing is declared below feature level 3.

- **A name** is kept as 8 bits of a keyed hash. More would link a driver's trips, if each phone named itself. A gateway is frozen once eight of its cars have stopped dead from driving, after the last change in any of its places.
  "None of its cars has moved for 15 s" was not built, as a small sender whose cars all stand in one queue would lose that jam.
- **A sequence** is believed in two cases only, as counters restart and a column of that name may mean something else. The same number and place is an echo. One of the next 75 numbers, within 500 m and 15 s or more back in time, is a clock that was put back.

In `Senders.*`, a gateway freezes while another's cars move nearby. That makes a false jam in most of ten scenes. With a name or with numbers it does in none.
Numbers also hold after a takeover from a summary. A name does not, as the new owner has not seen the cars stop.

## A store of 0.8.0

Its seals have usual fixes, which were read as one driver for every 30 a minute. For a place whose seal shows a starved feed, the owner now measures how many fixes the remaining drivers send, over five minutes of driving, and converts by that if it gives more.
The place's age is unknown until then. A feed that fails only during the upgrade is still judged by the 30. It gives the same seal and the same fixes as a whole feed whose parked phones have gone, and `--usual-drivers` tells them apart.

## What cannot be told apart

- A sender that is overdue and lasts under 90 minutes, or that sends batches for under 13, looks like an undeclared backfill. Its loss is marked for an hour, after which the place goes by its other drivers.
- Old fixes that keep coming, under 11 minutes late, are a sender. Declaring them tells the two apart.

## Tests

`RecutFeed` draws two senders' shares, lateness up to 40 minutes, batches up to 1,000 s, chunks and lifetimes of ids, amid takeovers and switches. Its oracle adds up the senders' plans.
It checks the usual drivers, that no age is too low, and that a loss of 80% is marked. A second test checks that a declared backfill never marks, and that an undeclared one leaves no trace after 65 minutes. Both passed on 100 seeds.

Three failures were the test's own. A third fleet drove off the end of the road. Senders that were cut at one moment of arrival were cut 40 minutes apart by their own times, which is a gradual fall. And a jam of nine minutes rightly dated its place.

`TripsOnSeeds` found a real fault. A driver's record keeps 21 minutes, and the clamp had kept every fix within it. Without that, fixes just beyond its end each filled the same gap, and 120 cars counted as 1,800. Such a fix now fills none.

## What a tester found

| Fault | Cause | Fix |
|---|---|---|
| One car's last ten minutes, uploaded undeclared beside a young feed, hid that feed's loss of 88% for good. Real processes gave 7 s for an age of 196 s | Only uploads that raise the usual drivers had been thought of. Minutes from before the feed began outvoted the feed's own | While all that is learned could be one upload, a feed that is over a fifth larger replaces it. Without that margin, an upload as large as the feed doubled its quorum. `SmallUploadInAYoungPlace` failed on 12 of 16 seeds |
| A driver with a constant `sequence`, whose first fix fitted no road, was never heard | A track with no place counted as having the same place | The counter keeps a hash of its own last place, which no checkpoint holds |
| With a counter that wraps or restarts, a resend passed for a clock that was put back, and was counted again | 500 m does not tell them apart in a queue, or where one trip ends and the next begins | The next number is believed only for times since which the count has only risen |

For the first fault, a second median of the prompt fixes alone was not built. It doubles the stored week, and does nothing for a feed that is always 45 s late.
The rule looks at lateness, which is a third exception to the invariant. It waits for four wholly late minutes, as with fewer, ordinary delays changed ages: `Ages.AreTheSame...` failed on 4 of 40 seeds with two, on 1 of 120 with three, and on none of 120 with four.
So an upload of under six minutes can still outvote a feed that is younger than that, if it fails then. The same input is a small feed whose first batches were delayed, and then a burst. `backfill` tells them apart.
It also costs a false mark: where every fix is over 30 s late, a burst in the first 13 minutes is taken for the feed, as one in the first two minutes is anywhere.

The tests of uploads that now declare a backfill were run again undeclared, and all of them failed, so none had been declared without need. `UndeclaredUploads` repeats their scenes, and checks that no trace is left after 65 minutes.

## Measurements

`kestrel_bench feed-loss` ran on San Francisco's cabs just before and after this change, by cab and with an id for each fare. The healthy feed and both losses gave the same figures to the last digit.
With 95% of the cabs 12 minutes late, the marked pickups rose from 99.3% to 99.5% to over 99.9%. The small moves of the other figures in the manual are there without this change too.

| | Before | After |
|---|---|---|
| Instructions for a probe in `bench/counts`, with other changes in between | 11,709 | 11,552 |
| CPU time of that run of `feed-loss`, which is mostly the closing of rounds, on a busy machine | 598 s and 645 s | 664 s and 673 s |
| The city's places in a summary | 31.4 kB | 38.2 kB |

`probes push` at first never declared a backfill, as CLI11 sets an optional flag to false. Only the test on real processes showed that.
