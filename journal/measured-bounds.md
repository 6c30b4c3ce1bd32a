# Bounds on the model of delay

## The problem

The [fitted model](delay-model.md) scored well, and still gave answers that any dispatcher would call wrong. It
[lost a slow queue](bugs/traffic-slow-queue-vanishes.md), [overstated a new one](bugs/traffic-new-jam-overstated.md), and
made standstills of [red lights](bugs/traffic-red-light-shows-as-standstill.md) and
[kerbs](bugs/traffic-kerb-stops-show-as-standstill.md).

## The choice

The network is unchanged. `Bounds` holds its guess to what the cars measured, as
[a later entry](manual.md#bounds-on-a-jam) lists. The other option was to go back to the
[queue rules](queues.md). They were not scored again: they had been worse on nearly every measure, and the bounds mend the
plain cases.

## What it cost

`kestrel score` ran on seeds 7101, 7102, 7201 and 7202. The first two SUMO recordings of each map were also used to check
single changes. Each cell gives 0.5.0 and then the bounds, with the other fixes for jams, in percent. SUMO has 15% of cars
as probes, and "lost" is a new owner every 100 s.

| | Own, Porto | Own, Malta | SUMO, Porto | SUMO, Malta | Lost, Porto | Lost, Malta |
|---|---|---|---|---|---|---|
| Jams that count | 436 | 164 | 563 | 578 | 563 | 578 |
| Shown within 120 s | 98.4 → 97.7 | 98.8 → 97.0 | 92.0 → 91.8 | 91.4 → 90.7 | 91.5 → 89.7 | 90.8 → 90.3 |
| Queues within 30 s | 72 → 53 | 63 → 54 | 75 → 68 | 77 → 67 | 74 → 64 | 76 → 65 |
| Answers with half the delay | 99 → 99 | 99 → 99 | 83 → 84 | 84 → 85 | 83 → 84 | 82 → 83 |
| Flickered | 4 → 3 | 3 → 1 | 19 → 16 | 19 → 17 | 22 → 18 | 22 → 20 |
| Gone within 60 s | 100 → 99 | 100 → 99 | 99 → 97 | 98 → 95 | 100 → 97 | 99 → 98 |
| False, where cars stand | 0.15 → 0.12 | 0.08 → 0.12 | 0.16 → 0.21 | 1.29 → 1.44 | 0.25 → 0.30 | 1.24 → 1.33 |
| False, other roads | 0.77 → 0.73 | 0.97 → 0.93 | 0.08 → 0.08 | 0.19 → 0.17 | 0.10 → 0.09 | 0.20 → 0.17 |

With no lost nodes, 11 fewer of 1,741 jams show within 120 s. Each column's fall is as small as the change from one seed to
the next, but all six fall, so it is probably real. The loss within 30 s is clear. Cars that only stand now wait for 100 s,
as they do at a red light.

## What else was tried

These are from the first two SUMO seeds.

| Change | Result |
|---|---|
| No lower bound from the cars that got through | Gone within 60 s rises from 93 to 99 on Malta, and false jams fall by 0.04 to 0.11. But that bound is what keeps a slow queue, and 2 points fewer answers have half the delay |
| Five rules that end that bound sooner, by passers or by how briefly the remaining cars were held | At most one jam of 268 is gone sooner |
| Waiting ends a jam too | 1 to 2 points more flicker, and no jam gone sooner |
| A spell ends at a pace of 7, as before | Fewer false jams at Porto's ranks, 1 point fewer shown there, and [stop and go](bugs/traffic-stop-and-go-flickers.md) needs the 4 |

## Later rules

The fixes for [ramps](bugs/traffic-free-ramp-hides-motorway-standstill.md),
[tunnels](bugs/traffic-tunnel-queue-taken-for-feed-gap.md), [kerb lanes](bugs/traffic-kerb-lane-jams-free-road.md) and
[clocks](bugs/traffic-clock-jump-still-makes-jams.md) were scored together, before and after, on Porto and Malta. Our
simulator ran seeds 8101 and 8102, and SUMO seed 8101 with 15% of cars as probes. In all six runs, the share of the 577 jams
that showed within 120 s stayed the same, and so did false jams where cars stand. False jams on other roads moved by between
−0.05 and +0.03 points.

## Judging a whole line

The fixes for [ramps](bugs/traffic-ramp-jam-shows-on-motorway.md), [lanes](bugs/traffic-kerb-lane-jams-free-road.md),
[ranks](bugs/traffic-dense-queue-taken-for-rank.md), [tunnels](bugs/traffic-jam-between-sparse-fixes-unseen.md) and
[poor phones](bugs/traffic-noisy-standstill-fades.md) were tuned on seeds 9101 and 9102, and scored on 9103 and 9104. One fault of the
rule for tunnels showed on 9103, and was mended. Each cell gives 98501a2 and then 4dfddf9. For lost nodes it has the change below too.

| | Own, Porto | Own, Malta | SUMO, Porto | SUMO, Malta | Lost, Porto | Lost, Malta |
|---|---|---|---|---|---|---|
| Shown within 120 s | 98.6 → 98.6 | 98.8 → 98.8 | 89.5 → 89.8 | 86.2 → 86.6 | 90.8 → 90.8 | 86.6 → 87.0 |
| Flickered | 2.8 → 4.2 | 10.5 → 11.6 | 14.6 → 15.0 | 14.8 → 15.2 | 18.3 → 18.0 | 16.7 → 16.2 |
| Gone within 60 s | 97.8 → 98.6 | 96.4 → 96.4 | 97.4 → 96.7 | 92.6 → 92.6 | 98.0 → 97.4 | 92.6 → 93.4 |
| False, where cars stand | 0.17 → 0.15 | 0.42 → 0.41 | 0.24 → 0.24 | 0.38 → 0.38 | 0.25 → 0.25 | 0.12 → 0.12 |
| False, other roads | 0.94 → 0.98 | 1.55 → 1.53 | 0.09 → 0.09 | 0.13 → 0.13 | 0.08 → 0.09 | 0.16 → 0.15 |

At first a jam was kept from easing after a change of owner too, and not only [after a gap](bugs/traffic-new-drivers-make-queue-a-rank.md).
With lost nodes, 2 to 4 points fewer were then gone within 60 s, and false jams rose by about a fifth.
