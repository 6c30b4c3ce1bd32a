# Late jams

A jam must show within two minutes of its third probe, and about 8% do not. In 58% of those, fewer than two probes had yet lost the time that would show it.
Nothing that we tried on the rest gained a point without more false jams. Only [blocked tunnels](#blocked-tunnels) now show sooner.

A seed here has twelve runs: SUMO's calm, short and long worlds of Porto and Malta, with 5% and 15% of cars sending. We tuned on 6101, chose on eight runs of 6102, and judged on 6103.
Figures are pooled over the runs. The same junctions jam in many runs, so a few jams more or less are noise.

## Since 0.9.0

`kestrel score` on seed 6103 found no regression beyond that noise.

| | Shown in time, of 1,039 | False where cars stand | False elsewhere |
|---|---|---|---|
| 0.9.0 | 954 | 0.353% | 0.048% |
| 0.10.0 | 952 | 0.353% | 0.046% |

## Causes

Of 2,678 jams on the three seeds, 238 were late or never shown. Each is in the first row that fits. "Enough" is half of the jam's delay or 60 s,
lost on the judged stretch before the two minutes were up, by the cars' true positions.

| Jams | Cause |
|---|---|
| 71 | No probe had lost enough. Only a guess beyond what was measured could show these |
| 66 | Only one had. That is also a car that parks, and one device must make no jam |
| 19 | The queue was beside a rank, or most of its probes had been passed or were never seen to drive |
| 17 | Its cars had only stood, and fewer than two for longer than at a red light |
| 35 | Its probes formed no queue, as when each has left before the next comes |
| 30 | It was surveyed, and the model or its bounds gave too little |

The first two rows are no proof, as the model does guess beyond its cars. But with all of the other four mended, 94.9% would show.

## Constants and rules

Each was changed alone, on seed 6101. False jams are in percent.

| Change | Shown, of 978 | False where cars stand | Elsewhere |
|---|---|---|---|
| None | 880 | 0.341 | 0.050 |
| The model's log odds plus 1 | 886 | 0.420 | 0.070 |
| Plus 1, or 2, only where cars have been | 885, 891 | 0.407, 0.489 | 0.062, 0.076 |
| Minus 1 where none has | 880 | 0.337 | 0.045 |
| A plain standstill takes 0.7 cars fewer | 882 | 0.353 | 0.050 |
| `kSlack` 3 | 885 | 0.381 | 0.062 |
| `kCornerM` 150 | 883 | 0.342 | 0.050 |
| `kSureMove` 0.1 | 883 | 0.340 | 0.050 |
| `kQueueWeight` 0.4 | 881 | 0.341 | 0.050 |
| `kOrdinaryWeight` 0.3, or 0.2 | 881, 882 | 0.344, 0.351 | 0.050 |
| `kEaseShare` 0.5 | 881 | 0.365 | 0.057 |
| A new rule: a queue costs what two cars that nobody passed have lost so far | 884 | 0.543 | 0.055 |
| The same, if one is round a corner | 892 | 0.764 | 0.069 |
| The same, with two, or three, that may have left | 884, 882 | 0.571, 0.526 | 0.058, 0.055 |
| The same, only if they moved up for 100 s | 880 | 0.525 | 0.053 |

These showed 877 to 881: `kOwnWeight` 0.15, `kMarginM` 250, `kOutlastsS` 180, `kNewSlack` 2, `kPresumedS` 80, `kLaterPresumedS` 80, the bounds' `kQueuedS` 20, `kOutflowS` 280, `kFreshOutflowS` 70,
`kLeastOfLosses` 1.15, `kMostOfLosses` 2, `kMostAsideShare` 0.3, the jams' `kQueuePace` 2, `kSuspectPace` 1.5, `kDeepPace` 100, `kMostStopAndGoPace` 8 and `kNewQueueS` 100.

## Refitting

[Earlier fits](real-trips.md#refitting) knew nothing of the bounds, and failed drawn scenes. These were trained on from the shipped weights, on seed 6101, with each cell's bounds.
They paid for any change in the cells of the drawn scenes and of our own world. "Three constants" are `kCornerM`, `kSureMove` and `kQueueWeight` as above.

| | 6102: shown, of 661 | False | 6103: shown, of 1,039 | False | Error of a trip, s |
|---|---|---|---|---|---|
| As it is (kept) | 608 | 0.452; 0.045 | 952 | 0.353; 0.047 | 127.7 |
| Fit A | 607 | 0.434; 0.041 | | | |
| Fit B, in which a miss costs four times as much | 611 | 0.476; 0.041 | | | |
| Fit B, with a tenth of the hold on scenes | 608 | 0.550; 0.042 | | | |
| Three constants | 611 | 0.459; 0.045 | 959 | 0.370; 0.048 | 127.7 |
| With the plainer standstill, and less on empty cells | 610 | 0.457; 0.043 | 959 | 0.392; 0.044 | 127.8 |
| With fit A | 610 | 0.439; 0.041 | 954 | 0.330; 0.039 | 125.7 |
| With fit B | 615 | 0.480; 0.041 | 964 | 0.436; 0.039 | 126.0 |

Only fit A has no more false jams, and it gains two jams in a thousand. It was trained on both maps that judged it, so even that may flatter it. Fit B fails a drawn standstill.
Each fit ran once, on six recordings, and more may do better. [The patch](../experiments/late_jams.patch) has all of this, with a replay that takes 2 s.

## Blocked tunnels

A car was missed only when its track was dropped, after two to four minutes. An owner now also counts those that have been silent for 75 s.
Such a run must have a chance under one in a million, and its cars must have entered over 95 s. A driver whose last fix came late gets that much longer.

These are random tunnels of 200 to 800 m, at 40 to 100 km/h. We tuned on seeds 1 to 40 and 1001 to 1060. The table has seeds 5001 to 5120.

| World | Before | After |
|---|---|---|
| Blocked, with a probe every 8 to 60 s: mean time until it shows | 310 s | 274 s |
| Wrong answers once a garage opens | 0.6% | 0.6% |
| Once probes stop driving through beside a garage | 8.4% | 8.4% |
| In a slow tunnel whose sender is lost | 0.4% | 0.4% |
| In seven other kinds, with garages, queues, gaps, and late or batched fixes | 0 | 0 |

With a probe every 15 s, one drawn blockage shows after 180 s in place of 305. After a takeover with only a summary it takes at most 255 s in place of 385.

The usual chance of 1.5% gained 68 s, but raised the third row from 5.6% to 7.8%. One in 10,000 gained 66 s and raised it from 7.5% to 8.0%, and one in 100,000 gained 56 s for 7.6%.
