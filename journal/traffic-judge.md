# A judge of jams that we did not write

## The problem

The estimator of 0.3.0 was tuned and scored on one world, in which a jam was a main road where every car crept at one
steady speed. It passed there, and missed about half of the jams in any world where cars stop and go. The scorer could
not see this, because the same hands had written the jams and the rules that find them.

## What we built

`bench/record_sumo` lets SUMO 1.15 build the roads and signals from an extract and drive about 20,000 cars for half an
hour. `kestrel score --recording` gives some of them our noisy phones, and replays them through the product's matcher and
estimator. Our own world got stop-and-go waves, standstills and growing queues, on every class of road. One scorer judges
both, and `bench/judge` runs all of it on a fresh seed.

| Choice | The alternative, which we did not build | Why |
|---|---|---|
| Record every car once, and add phones at replay | Run SUMO beside the estimator | SUMO takes 130 s on Porto and a replay takes 4 s. One recording serves any share of probes, and all cars as probes stand in for 60 M drivers |
| The recording names places by coordinates and OSM ways | Segment numbers | It outlives changes to the importer. Only 0.02% of places on Porto, and 0.4% on Malta, fit no road of ours |
| SUMO's own importer builds its network | Export our graph to SUMO | Its signals and junctions then owe nothing to our reading of the map |
| Jams are found in the true speeds, on every road that cars used | Score the staged incidents | On Porto 32 incidents make over 200 jammed stretches, counting spill-back and lights that cannot cope. Scored by incident, a right answer on those would be a false jam |
| The true time is that of a virtual car in the field of speeds | Length over the present mean speed | That is infinite in a standstill, and swings from zero to infinity in stop and go |

We checked the virtual car against SUMO's real ones, on a Porto recording. Its time over theirs had a median of 1.01 in
33,112 passes outside jams (0.90 to 1.12 from the 10th to the 90th percentile), and 1.00 in 8,769 passes through jams (0.85 to
1.38). The judge also finds what a separate study of 0.3.0 in SUMO had found, which was 56% of jams shown in 120 s.

## Where the limits lie

To see what any estimator could do, we answered with each segment's mean speed over a sliding window, taken from the
true positions and speeds of honest cars only. It had no GPS error, no ranks and no liars to deal with, and no rule for
jams either. This is Porto's tuning recording, with 150 jams that count.

| Cars seen | Window | Shown in 120 s | Queues in 30 s | Answers with half the delay | Flickered | Gone in 60 s | False jams where cars stand |
|---|---|---|---|---|---|---|---|
| All | 60 s | 99% | 74% | 88% | 19% | 100% | 3.9% |
| All | 120 s | 95% | 57% | 87% | 9% | 100% | 2.0% |
| 10% | 60 s | 97% | 67% | 83% | 27% | 100% | 1.9% |
| 10% | 120 s | 92% | 53% | 84% | 14% | 98% | 1.5% |
| 10% | 240 s | 71% | 36% | 81% | 4% | 63% | 1.5% |
| 10%, by 0.3.0's estimator | | 61% | 44% | 41% | 67% | 96% | 1.2% |

A shorter window buys speed with flicker and false jams, and no window meets all the targets even with every car in
sight. This is a reference and no proof of a bound. One cause does hold for any estimator: the true delay of a car that
enters now depends on when the road will open, which nobody knows yet.

## Results on seeds that were not tuned on

RESULTS

## What to distrust

- A long jam counts once for each stretch of 200 m or more that it covers, so the samples are not independent.
- Ranks and lying phones in a recording are written by our script, as SUMO has neither. Every taxi in a rank has a phone, while only a share of
  the passing cars do.
- With teleporting off, a few junctions lock for good. They count as jams, and their end is never judged.
- A lost node is a restart from the seal in one process. It tests what the seal holds, and not the cluster's takeover.
- Debian builds SUMO with assertions on, and the one in `MSLane::resetPartialOccupation` ended three of our first seven
  runs on Porto. We did not find the cause. The script draws a new scenario, which may select against the worst gridlock.
- The limits of 10% before a light and 25% in suburbs are our own reading of targets that name no figure.

## Wrong guesses

- With lost nodes, matching downtown seemed to fall from 87% to 75%. The scorer was hearing the fixes that a new owner
  matches again only to find their drivers. Now the first decision on a fix stands.
- We expected more probes to help 0.3.0. With every car as a probe it did worse than with 15% (57% against 67% on
  Porto, and 45% against 55% on Malta), though more jams count then, and their third probe comes sooner.
