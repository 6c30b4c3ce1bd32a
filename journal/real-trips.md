# Jams are priced by what trips really take

## The problem

The [first judge](traffic-judge.md) asked whether an answer had half of a jam's delay. Nothing punished an answer with
five times that, and a standstill was priced as its length at 0.5 km/h. Against the trips that SUMO's cars drove among
short incidents, 0.8.0 was mostly worse than having no probes.

## The judge

Cars without phones give real trips, which punish overstating. Alone they would reward ignoring jams, so stand-in cars
also follow Kestrel's routes to a pickup, at the speed of the recorded cars around them. Running SUMO beside the estimator
would be truer, but a world takes five minutes and a replay about 20 s. What to distrust:

- Along real trips a stand-in is off by about 50 s on average, in two Porto worlds where Kestrel is off by over 100. It knows no lanes,
  holds up nobody, and meets no red light on an empty road.
- About half of the cars are sent through the places of incidents, so errors are far above a real city's.
- A calm world has no incident, but SUMO's junctions jam by themselves.
- Tunnels, exit ramps and ranks are staged. Garages, cars on a shoulder, bus lanes and side lanes 30 m off the road are not.

## The bound

Means of four runs on seed 1: Porto and Malta, short and long. T is the longest that a queue has held a car. "Crawl" is
0.35 s a metre, which gives 200 m the promised minute.

| A queue costs at most | Error over that with no probes | Over twice, % | Time lost, s | Shown in 120 s, % |
|---|---|---|---|---|
| No bound | 0.950 | 7.9 | 57.1 | 89.6 |
| Nothing, but in blocked tunnels | 0.873 | 0.2 | 79.8 | 4.4 |
| max(300, 1.5 T) | 0.784 | 5.2 | 58.2 | 88.5 |
| max(300, 1.5 T, crawl) | 0.786 | 5.2 | 57.1 | 89.3 |
| max(150, T, crawl) | 0.768 | 3.7 | 58.0 | 87.7 |
| The same, or its cars' own pace if they move | 0.792 | 5.5 | 58.6 | 89.1 |
| max(150 + 0.7 T, crawl) | 0.754 | 4.2 | 57.6 | 88.6 |
| The same, or what cars that got through lost | 0.777 | 4.9 | 58.6 | 89.2 |
| max(200 + 0.5 T, crawl), or that | 0.766 | 4.7 | 58.7 | 89.2 |

What cars have lost still beats the bound, at a cost of 0.02, so that no plain, lasting queue is far off. We chose the last row, and
seed 2 refuted it: with long incidents, up to 24% more time was lost, and up to 11 points fewer jams showed in calm worlds. Adding the crawl on top
mended the showing. On seed 2 at 15%, where no bound gives 1.29, 39.6 s and 43.6 s:

| Crawl plus | Porto short: error | Porto long: time lost | Malta long: time lost |
|---|---|---|---|
| 150 + 0.5 T | 0.84 | 44.3 | 51.7 |
| 150 + 0.75 T | 0.86 | 43.3 | 48.9 |
| 100 + T | 0.87 | 43.4 | 46.9 |

Short incidents want a low price and long ones a high one, and age is all that tells them apart. So we took **crawl plus
max(200, T)**, and ran it once on worlds that nothing was tuned on: seed 3, and the calm ones of seed 1. Each cell has the estimator
of 0.8.0, and then this one, which also checks devices' speeds against their positions.

| World | Sending | Error, s | Over that with no probes | Over twice, % | Time lost, s | Shown, % | False where cars stand, % | False elsewhere, % |
|---|---|---|---|---|---|---|---|---|
| Porto, short | 5% | 144 → 108 | 1.18 → 0.89 | 10.6 → 6.9 | 34.6 → 32.9 | 90 → 90 | 0.41 → 0.38 | 0.010 → 0.008 |
| Porto, short | 15% | 173 → 107 | 1.44 → 0.88 | 12.7 → 7.7 | 25.5 → 24.5 | 98 → 96 | 0.14 → 0.14 | 0.030 → 0.019 |
| Malta, short | 5% | 156 → 136 | 0.82 → 0.72 | 9.3 → 6.6 | 49.9 → 49.4 | 88 → 87 | 1.09 → 1.12 | 0.105 → 0.096 |
| Malta, short | 15% | 216 → 144 | 1.15 → 0.77 | 13.3 → 8.7 | 49.6 → 50.4 | 89 → 89 | 0.41 → 0.35 | 0.149 → 0.123 |
| Porto, long | 5% | 89 → 92 | 0.72 → 0.73 | 2.0 → 1.9 | 19.1 → 20.1 | 96 → 96 | 0.26 → 0.25 | 0.012 → 0.013 |
| Porto, long | 15% | 98 → 93 | 0.79 → 0.74 | 3.0 → 2.5 | 13.6 → 14.7 | 98 → 98 | 0.12 → 0.11 | 0.028 → 0.026 |
| Malta, long | 5% | 149 → 155 | 0.70 → 0.73 | 3.8 → 2.8 | 75.0 → 78.0 | 78 → 78 | 1.46 → 1.46 | 0.050 → 0.047 |
| Malta, long | 15% | 170 → 142 | 0.82 → 0.68 | 6.0 → 3.4 | 47.9 → 50.9 | 84 → 83 | 0.66 → 0.61 | 0.107 → 0.091 |
| Porto, calm | 5% | 90 → 88 | 0.73 → 0.72 | 2.3 → 1.9 | 38.3 → 37.2 | 82 → 82 | 0.30 → 0.31 | 0.055 → 0.053 |
| Porto, calm | 15% | 81 → 76 | 0.66 → 0.61 | 2.1 → 1.4 | 19.3 → 21.5 | 85 → 85 | 0.15 → 0.14 | 0.016 → 0.013 |
| Malta, calm | 5% | 138 → 139 | 0.77 → 0.78 | 1.7 → 1.5 | 65.9 → 66.3 | 73 → 73 | 1.78 → 1.26 | 0.073 → 0.066 |
| Malta, calm | 15% | 130 → 133 | 0.72 → 0.74 | 2.3 → 2.3 | 29.1 → 33.1 | 83 → 83 | 0.23 → 0.20 | 0.106 → 0.105 |

The misses: an error of at most 0.85 among Porto's short incidents; 8% over twice among Malta's at 15%; at most 10% more time
lost in both calm worlds at 15%; and 95% shown in nine runs of twelve, as with 0.8.0. No bound can show a jam that the
model does not find. [A refit](#refitting) did not mend that.

## Which rules stay

A rule stays if it upholds a promise or improves this score. Each was switched off under the bound of 150 + 0.7 T, in eight
runs on seed 1, which none was tuned on.

| Without | Error, s | Time lost, s | False where cars stand; elsewhere, % | Verdict |
|---|---|---|---|---|
| Nothing | 156.1 | 60.3 | 0.98; 0.076 | |
| A free lane beside a queue, and the use of a road's mapped line | 156.1 | 60.2 | 0.98; 0.076 | Deleted |
| Telling ramps from their roads | 156.3 | 60.3 | 0.98; 0.078 | Stays |
| Blocked tunnels | 156.3 | 62.3 | 0.98; 0.074 | Stays: 100 s lost became 116 in one run |
| Forgetting a few overtakers | 155.8 | 60.4 | 0.93; 0.076 | Stays for the promise: a standstill that two vehicles got by would never show |
| The limit on road beyond a queue's cars | 156.1 | 60.5 | 0.98; 0.081 | Stays, for false jams |
| Four small ones together: red lights, long lines, single files, hasty fading | 156.1 | 60.3 | 1.02; 0.074 | Stay, until tried one by one |

We deleted the rule for ramp queues on these means, and put it back. All of its gain is among Porto's short incidents, where
answers over twice the real time rose from 7.5% to 8.4% without it. The deleted rules have a price that no world shows: in
drawn scenes, a short creeping kerb lane or a taxi lane 30 m off now adds up to 240 s to a road that others drive freely.

## Each rule by itself

Six runs on seed 4: each world of both maps, half with 5% sending and half with 15%. With all rules the error is 105.8 s, 89.3% of jams show, and
false jams are 0.116% and 0.037%. Time lost was not measured here. The last column has the drawn scenes that then fail.

| Without | Error, s | Shown, % | Scenes that fail | Verdict |
|---|---|---|---|---|
| Doubting a slow car that may be on a ramp | 105.9 | 89.3 | None | Deleted |
| Taking a long single file for a rank | 105.9 | 89.3 | None | Deleted, and put back: on seed 5 it cuts the error past ranks from 64 s to 54 |
| Following what cars lost | 101.4 | 89.3 | 19: lasting queues are lost or far too cheap | Stays |
| Easing off | 104.2 | 89.1 | 8: standing jams drop out | Stays |
| The wait before standing cars count | 105.3 | 90.5 | 13: kerbs become jams | Stays |
| The limit on road beyond a queue's cars | 106.3 | 89.5 | 2 | Stays |
| The limit at red lights; lines of cars on ramps | 105.8 | 89.5; 89.3 | 2 each: false jams | Stay |
| The floor for plain standstills | 105.8 | 89.3 | 8: a standstill does not show | Stays |
| Few overtakers; a lane that fills; long lines; passers beside ramps; lanes in tunnels; inherited gaps | 105.8 | 89.3 to 89.4 | 1 or 2 each: a jam does not show | Stay, for the promise |
| Hasty fading | 105.8 | 89.3 | 1: an old jam stays | Stays |

## Kerb and side lanes

Probes can tell these scenes, so a jam there is a wrong answer. Without memory it could not be mended: asking for two different overtakers among the
queue's cars left five of six lanes jammed, and asking for none hid a real creep right after ordinary traffic. So a gate notes whether one of its
last three passers overtook, and whether the last kept to the mapped line. Both fit in its padding, and the score does not move.

## Long queues

Regions now watch a rim beyond their borders, so a long queue is no longer cut into parts with 200 s each. A drawn standstill of 3 km then rose from under
6 km/h to 7. So the bound is for each 700 m. That length was chosen to restore the scene, as 800 m did not quite. Without the first two rules above, 800 m cost 0.6 s of error.

## Refitting

The network was trained on from its weights, on seeds 1 to 3 of both maps, with scripted scenes and our own world. A miss was the judge's: under half of the delay
or 60 s. Later fits also paid for each second too many. These are the same six runs, and [the patch](../experiments/refit_jams.patch) has the fit.

| Model | Error, s | Most over twice, % | Time lost, s | Shown, % | False where cars stand; elsewhere, % | Scenes that fail |
|---|---|---|---|---|---|---|
| As it is (kept) | 105.8 | 8.8 | 48.9 | 89.3 | 0.12; 0.037 | 0 |
| A: misses cost 4, for 1.4 | 110.8 | 9.9 | | 93.2 | 0.23; 0.061 | 13 |
| Misses cost 12 | 114.1 | 10.6 | | 93.3 | 0.30; 0.082 | |
| Misses 2.5, a second too many 0.005 | 102.9 | 8.8 | | 89.7 | 0.22; 0.034 | 7 |
| B: misses 4, a second 0.02 | 100.6 | 8.0 | 47.9 | 89.7 | 0.21; 0.025 | 9 |
| B at a twentieth of the rate, with more weight on scenes and ranks | 100.7 | 7.8 | | 87.3 | 0.11; 0.023 | 3 |
| Half way to A | 107.2 | 9.0 | 48.6 | 92.0 | 0.13; 0.044 | 4 |
| Half way to B | 102.0 | 8.2 | 48.3 | 90.0 | 0.12; 0.029 | 6 |
| As it is, with a floor of 80% of what cars lost, for 95% | 103.4 | 8.1 | 48.6 | 89.3 | 0.11; 0.036 | 1 |
| As it is, at most 1.4 times the cars' pace, for 2 | 100.6 | 7.8 | | 87.3 | 0.11; 0.027 | |
| Nearly every surveyed cell at its upper bound | 134.2 | 16.0 | | 94.5 | 1.56; 0.288 | |

By the last row, no weights reach 95% within today's bounds, even with ten times the false jams. Surveying lighter queues gave 89.6%, and older ones 89.4%.
Nearly all misses are moving queues, many with a probe every few minutes. Each fit trades one target for another, and fails drawn scenes:
B loses a creep of 990 s altogether. So the weights stay. Those scenes are not among the examples, and adding them is what to try next.

## On a new seed

Seed 5 was recorded after all that, and decided only that the rule for ranks came back. [The docs](../docs/measurements.md#accuracy) have its twelve runs.
The error is under 0.85 in each, as on seed 4; seed 3 had missed that, and was not run again. Time lost is at most 6% more than with no bound, which stands in for 0.8.0, and 9% on seed 4.
Answers over twice the real time miss 8% among Porto's short incidents, and no run shows 95% of its jams.

## Porto's taxis, with 0.6.0

`kestrel evaluate` of 0.6.0 gave these on 998 real taxi trips in Porto, from the ECML/PKDD 2015 challenge, with `--seed` 4 to 8.
The trips leave most roads without a probe, and taxis do not always take the fastest route.

| | Median error | Bias | 90th percentile |
|---|---|---|---|
| Live traffic | 16 to 19% | −6 to −11% | 47 to 49% |
| The same, along the route that the taxi took | 14 to 17% | −1 to +5% | 40 to 51% |
| No live traffic | 23 to 32% | −20 to −30% | 56 to 59% |
