# The learned week

This is the first design. [A table of plain sums](week-table.md) replaced its means in 0.11.0.

## The problem

0.8.0 knew only the last half hour. It could not quote tomorrow, and with a tenth of San Francisco's cabs sending, its median error rose from 14.3% to 15.8%.

## Where the week lives

| Design | Verdict |
|---|---|
| A profile for each road | 384 numbers a segment, nearly all without a probe. Not built |
| Road factors and a profile, fitted in turn | They drift against each other, and an import cannot be added to what was learned live. Not built |
| **Plain means: one for each road, and one for each flow and half hour** | Two weeks add up. All shrinking is done when they are read, so it can change with no new format |
| Roads keyed by OSM identity | 8 more bytes a segment, and a look-up for each in every forecast. They are in the map's order, and are carried over at a switch |
| In the owner's checkpoint | It would be stored every 30 s, and a second owner could undo an import |
| **In the seal, built on the seal before, with a generation** | The publisher keeps the higher generation. Only the half hour under way is in checkpoints |

A week lists its half hours. An imported one has the four least hashes of its fixes, so the same file, or one with most of the same rows, is known again on any map. Another fleet's file of the
same hours is not, and counts. Replaying batches needs nothing more.

A week that is learned live is unused for 23 hours. Until then its only jams are today's, and would outlast themselves as usual. So a young cluster, and every run of the judge,
estimates just as before. `bench/judge` was not run again.

With every road and hour of a region of 4.9 M segments filled with random numbers, the week has 39 MB, of which 24 MB are stored again each half hour. That scales to 1.6 MB a snapshot at
120 M segments. A seal grows by 120 bytes. On one crowded core, adding a lesson takes 1.0 s, a far forecast 0.25 s and a near one 0.4 s.

## Real cabs

The cabs are the Exploratorium's Cabspotting (Piorkowski, Sarafijanovic-Djukic and Grossglauser, COMSNETS 2009), with a fix a minute. Four in five send all their fixes. The questions are the others' fares of at least
2 minutes and 500 m, with no gap over 3 minutes and a track under twice the straight line. Variants were compared on half of the fares of days 4 to 6, in a replay without jams or timed rules.

| Leaving now, on days 4 to 6 | Median error, % | Bias, % |
|---|---|---|
| The week in place of free flow | 15.1 | −10.6 |
| And the week counts three times as much for a road | 15.0 | −10.5 |
| Or far more for a zone | 14.3 | −8.6 |
| Or lone queues on top, as without a week | 14.3 | −7.8 |
| Or no cut-off for slow passages | 14.0 | −6.9 |
| Heavier priors and no cut-off | 13.4 | −4.6 |
| **Both only as far as the leg is over 6 s** (run with 10 s; with 5 s) | 13.8; 13.6 | −6.0; −5.5 |

Our first guess was that the week needed more weight. But alone it had a bias of only −3%. The live estimator cuts off slow passages, which the week includes, so every day looked
faster than usual. The best row would have made a dense fleet slow to follow a real change. The chosen one leaves such fleets alone.

The week itself hardly depends on its constants: twelve variants lay between 14.3% and 14.5%. Making undriven roads a tenth slower gained nothing, and was deleted. Own weights of 3 and 8 minutes,
for 10 and 20, were as good on the cabs, and keep a drawn road's rush hour out of its other direction. The range was fitted to the tenth and ninetieth percentiles on those days, by length of trip.

A drawn road whose cars crawled from their first fix taught nothing, as the matcher took them for a rank. Such a car now counts for the week once it has crawled far.

The last seven days were scored twice. The first time, a tenth of the cabs gave 14.1% for leaving now, with a bias of −6.4%, though their week alone had none. At lights, live paces
leave out the slowing for the turn, and so did the week's waits, so a mix of the two lost it twice. Splitting both alike took days 4 to 6 to 13.4% and −1.7%, and changed no constant.
[The docs](../docs/measurements.md#accuracy) have the second scores.

## Vendors

Live speeds are an override that the sealer skips and the estimator expects, so storing, expiry, new maps and backups needed no code. A vendor dates a place only once probes have not for ten minutes,
since until then a dead feed's last speeds still stand. A typical week becomes an ordinary one, and so loses the difference between two like roads' rhythms in one patch.
