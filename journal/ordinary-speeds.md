# Waits, suburbs, slow roads and the bias on real trips

## The problem

Four faults of 0.3.0 lay in the estimate of ordinary traffic. A light's wait was spread over its segment, so a trip that
ended before the light was 32% to 43% too long. Suburbs with no probes doubled with their centre. A road held to 11 km/h
was a crawl to one estimator and no jam to the other. Real taxi trips were answered 12% too quickly.

Designs were compared on Porto: seed 1 of our own world, two SUMO recordings kept for tuning, and seeds 1 to 3 of
`kestrel evaluate`. The jam detector changed meanwhile, so rows of different tables do not compare exactly.

## Waits

The whole seconds of a wait now go into the snapshot's own byte, and only the rest into the speed.

| Design, each on top of the last | Excess before a light, SUMO | False jams at lights, SUMO |
|---|---|---|
| The wait published apart | 20% | 1.5% |
| Cars that met a red add nothing to the pace; slow drivers bear each other out | 18% | 1.7% |
| A light no longer borrows the region's usual wait | 13% | 0.6% |
| Its prior of no wait counts for 2 cars, not 6; no road borrows a wait (chosen) | 8% to 9% | 0.7% |

In our own world the excess fell to 9%. With no waits at lights at all, 0.5% to 0.6% of false jams remain.

We blamed the false jams on waits that outlive a jam. But clearing them in a jam, a memory of 10 minutes and a cap of six cars
each changed under 0.1 points. The cause was the borrowed wait: it is a mean over cars, so busy lights set it, and it was
charged at every flagged crossing that no car had been seen to stop at. Halving it gave 0.7% to 1.0%, and scaling it by the
segment's length 0.8% to 1.1%.

## Suburbs

Priors came down the tree of cells, whose root is the whole region. They now come from patches of 730 m, whose say falls by e
in 600 m and ends at 2.4 km, and then from the same patches over half an hour. The excess in suburbs 5 to 9 km out fell
from 100% to 0%, while the centre still doubled. On the taxi trips this cost about 1.5 points of bias, as far streets no longer
follow the city. A reach of 900 m or a memory of an hour moved that by under a point.

## Slow roads

One passage could not count for more than 1.8 times the expected pace, and one at over 3 times was dropped. Now the driver before
it may vouch for it, up to a pace of 8. With a car every 70 s, roads held to 36, 22, 14 and 11 km/h all carry over 55% of
their delay, and under 120%. In SUMO the median milder slowdown carries 66% to 80% of its delay, most of which the jam detector supplies.

## The bias on real trips is not met

| Design | Taxi bias, fastest route | On the taxi's own route | Bias of pickups, our own world |
|---|---|---|---|
| 0.3.0 | −11.7% | | +1.8% |
| Priors by distance | −13.0% | | +1.6% |
| And stops of up to 100 s count at give-way lines and just before lights | −11.7% | | +2.5% |
| Any stop or crawl counts, for at most 100 s | −5.9% to −8.0% | | +8.0% |
| Chosen | −13.0% | −1.8% | +2.8% |

The chosen design on seeds 4 to 8, which hold out other trips of the same file: −14.7% by the fastest route, and −3.4% on the
taxi's own. 0.3.0 gives −13.9% there. So the speeds are within 5% on the roads that were driven, and about 11 points come from the route: taxis do not
take the one that is fastest by our speeds. We could not tell how much of that is detour, and how much is undriven streets
that we think too fast. The figure on the taxi's route leaves out legs that the map cannot follow, which may flatter it.

Counting every stop comes near the target, but by charging kerb stops to the road: a ride-hail fleet's pickups then take
8% too long. Longer stops at give-way lines raised false jams at lights from 1.7% to 2.4%. Multiplying free flow by the
city's ratio of real to fastest times was not built. It needs to know where trips begin and end, which probes do not say, and
it would put detours into every road's speed. A fleet that wants times as its drivers drive can apply `evaluate`'s bias itself.
