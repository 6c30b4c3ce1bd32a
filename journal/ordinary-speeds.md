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

## Slowing at a light

A trip that ended before a light was still 7% to 10% too long. A car that slows for a light without being seen to stand had that
time counted as pace, and the router then charged the turn on top. Now slowing counts as pace only beyond the turn's cost. The wait was
also cut down to whole seconds, which left half a second in every speed, and is now rounded. Neither was tuned.

| Excess before a light, % | Own, Porto 112 | Own, Malta 111 | SUMO Porto 112, 5% | 15% | 15%, lost nodes | 100% |
|---|---|---|---|---|---|---|
| Before | 10.5 | 6.9 | 10.3 | 7.2 | 8.7 | 3.5 |
| After | 3.1 | 2.5 | 7.7 | 3.8 | 3.7 | −0.8 |

Ignoring all passages at lights did as well in our world, and no better than before in SUMO. What is left at 5% is the zone's pace: it is a
mean over roads, so a few queues raise it for the free ones. One tuning recording still has 14%.

## The bias on real trips: first attempts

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

## Queues that one car sees

Summing every passage of the taxis showed that they took 8% longer than we expected of the same roads. Stops and crawls of over 15 s away
from lights were 13% of their time. The ordinary estimator drops those as kerb stops, and a jam needs two cars, which a fleet of 40 in a
city never has. In our own world such stops are 9% of the time, and there they really are kerb stops.

| To tell a queue from a kerb stop | Taxis | Own world | Verdict |
|---|---|---|---|
| Time lost while moving up, as a share of all time | 3.3% | 0.6% | Tells them apart, but gains only 1.5 points |
| Time lost within 30 m of a junction | 4.7% | 3.3% | Segments are too short |
| How much likelier a stop is where the last car stopped | 7.5 times | 3.2 times | Too weak |
| **The share of a region's driving that is on roads with one car** | 0.7 to 1 | 0.2 to 0.4 | Chosen. SUMO with 5% of cars has 0.4 to 0.7 |

The last says nothing of a single stop. It says whether anyone could have borne the stop out. Where nobody could, the lost time is
pooled by patch and by region, and becomes the prior of each road's wait. A thin fleet that stops at the kerb a lot is overcharged by
that much, and by 30% at most.

Variants were compared on the trips with even numbers, under seeds 9 to 16.

| Variant | Bias | On the taxi's route | Median error | Cost elsewhere |
|---|---|---|---|---|
| Before | −14.5% | −4.6% | 18.8% | |
| Added to the zone's pace | −6.0% | +4.8% | 16.3% | Excess before a light 42% in SUMO, and false jams doubled |
| The same, with a reach of 900 m | −4.8% | +5.5% | 16.2% | The same, and it is a constant fitted to these trips |
| As a wait, in any region | −7.6% | +3.3% | 16.4% | A like variant made pickups 1 to 1.7 points too long in our world |
| As a wait, 2.5 times over on undriven roads only | −7.4% | +3.4% | 15.7% | Not tried. The route shared no more with the taxi's |

With seeds 4 to 8, the chosen design has a bias of −8.8% (−6.0 to −11.2) where it was −14.7%. On the taxi's route it has +2.1% for −3.7%, and the
median error fell from 18.9% to 16.9%. These seeds hold out trips of the same file, which is all that we have. No other row of the judge got worse by more than 0.1
points, on Porto 112 or Malta 111, but for one more flickering jam and a milder slowdown's share in one run each.

## The target of 5% is not met, and where the limit lies

In every variant, the bias on the fastest route lay 10 to 12 points below that on the taxi's own. With no traffic at all, the taxis' routes take
9.9% longer than the fastest, and share 57% of its length. On the trips that share over 85%, the gap is 3 points. So the rest is the
drivers' choice of route, and the target can be met only by making roads 5% to 6% slower than cars really drive them.

Free flow times the median ratio of the trips that ended in the last 30 minutes does just that. We measured −3.5% for it, with a median error of
19.5% and a 90th percentile of 53%, against our 16.9% and 48%. It also needs the ends of trips, which probes do not give.

Two guesses were wrong. Waiting at a trip's ends is not the cause: leaving out its first and last fix moved the bias by 0.6 points. Nor is
it that the router favours streets that nobody has driven, as making those slower left the gap as it was.

## False jams at free flow

In SUMO, 0.2% to 1.4% of answers counted as false jams even at free flow. All came from 13 stretches that the judge had grown round a hairpin or a
similar turn, which the router charges for and the truth did not. At 12 of them no recorded car ever made the turn. So the judge was wrong.
