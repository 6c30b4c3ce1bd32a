# The simulated world and its scorer

## The problem

Every benchmark and every accuracy figure rests on the simulator. It must be hard, it must not share the estimator's
assumptions, and it must drive 6 M cars on about three cores. It was written without reading the matcher or the estimator.

## Decisions

- **Speeds are a function, not a state.** Layers of hashed noise give any segment's speed at any minute, so shards and
  the scorer agree with no messages and no memory. A flow model, in which cars slow each other, would be more real but
  cannot be sharded or replayed so; it was not built. So jams here have sharp ends and do not spread upstream.
- **Cars steer junction by junction.** A plain search for a 5 km trip takes milliseconds, so real routes for 6 M cars
  would take hours of processor time before the first fix. A car weighs the direction of its goal, going straight and the
  road's class. About half of the moving cars are then on through roads (0.51 on the 2 M map and 0.44 on Porto after ten
  minutes, from 0.35 and 0.40 at the start). Real trips probably use them more, so main roads get too few probes here.
- **The truth holds the mean wait at each light,** and no kerb stops. A test drives 500 cars for a minute each and
  requires their time to be the sum of the true weights within 3%. Its first version was 4.9% off, as it counted kerb
  stops as driving.
- **35 m is the deviation on each axis,** which is the harder reading: the mean error is 44 m.

## What went wrong

- **Metros as peaks of road density**, 15 km apart, gave 64 "metros" on the 20 M map. The largest held 4.5% of the roads
  and was not the real largest, which had been split into its districts. Unbroken dense areas give 32 (touching metros
  are one), the largest with 24%, and its downtown is 1.2 km from where the generator put it.
- **Prefetching did nothing.** A fix cost 1.9 µs, most of it in cache misses that had supposedly been prefetched. g++
  drops a call to a function that only prefetches. With the prefetches kept, a fix costs 1.0 µs, serializing included
  (20 M map, busy machine).

## Making the measures fair

| Question | Choice | Why |
|---|---|---|
| Is a fix just across a junction wrong? | Not if the car drove that segment within 3 deviations | An error along the road cannot be seen. The strict figure is printed too: 60% against 75% at 35 m, in the first run |
| Do late fixes count for matching? | No | 3.2% are late, so a matcher that rightly ignores them could never reach 97% |
| How is a route kept from going round a jam? | Waypoints along it | In a grid the detour costs seconds, and half of that would be noise |
| Does an engine that is always slow "show" jams? | No | Its error just before the jam is subtracted |
| Is a false jam really bad snapping? | The same questions are put to free flow | That gave 0.00%, against 6.0% with live traffic, on Porto |

The scorer's tests give it an oracle, a lagging engine, a blind one, one that never forgets and one that believes queues.

The ranking measure says little: with no live traffic at all, 98% of first-ranked drivers on Porto are within 30 s of the
best, since the nearest of 50 is usually close by. The median error separates far better (4.7% against 25%).

The first scores, before any tuning, on Porto with seed 1: 98.3% and 75.4% of fixes right, 92% of jams within 30 s and
97% within 120 s, and 6.0% false jams (59% by queues).
