# Estimating speeds and finding jams

## The problem

A jam must show within 30 s of its third driver, nine times in ten, while parked cars, ranks, red lights and lying devices
make under 0.5% of control answers wrong. A segment gets a few probes a minute at best. Figures are from `kestrel score`
on tuning seeds (1 to 9) of Porto and the generated map, averaged over 2 to 12 runs, so rows of different tables do not
compare exactly. [The manual](../docs/measurements.md#accuracy) has those for other seeds.

## Two estimators

A mean that one device cannot pull far is too slow for a jam: alone, it showed none of Porto's jams within 120 s, and
made no false ones. So the mean handles ordinary traffic, and jams are found apart, from witnesses. The error of travel
times was within its target from the first run (4.7% against 8%), and is now under 3%. Jams took the work.

| Design | Within 30 s | False jams | At queues |
|---|---|---|---|
| Two drivers who have rolled slowly for 8 s | 88 to 92% | 6.0 to 11.8% | 59 to 64% |
| Each driver weighs creeping against standing, as a likelihood ratio | 87 to 92% | 4.0 to 4.5% | 49 to 75% |
| The odds may go below zero; progress along the road counts too | 85.9% | 0.72% | 9.9% |
| A crowd of standing cars raises the weight needed | 85.8% | 0.08% | 0.1% |
| Downtown, passers only raise it, and void no witness | 90.7% | 0.47% | 0 |
| Only brisk cars are passers; old words fade | 91.3% | 0.39% | 0.1% |
| A driver's latest word counts along the whole road (chosen) | 90.9% | 0.27% | 0 |

Wrong guesses, in order:

- That a better test for each driver would cure the queues. Among sixty cars, two always pass any test that is quick
  enough for real jams. Only counting those that fail it helped.
- That two cars getting through disprove a jam. Downtown, one fix in seven is on the wrong street, so a jammed street
  always has passers.
- That a reported speed within the receiver's error means standing. A car creeping at 0.8 m/s then looked as if it had
  waited and driven on, and so testified against its own jam.

## Where the limit lies

Every further change moved along one curve, and the targets lie almost on it:

| Variant of the chosen design | Within 30 s | False jams |
|---|---|---|
| As chosen | 90.9% | 0.27% |
| Drivers are convinced sooner | 91.5% | 0.45% |
| One fix may count for more | 91.7% | 0.43% |
| Doubt fades in 15 s, not 30 | 91.8% | 0.54% |
| Doubt fades in 10 s | 92.7% | 0.78% |

On seeds held out, the totals are 90.3% and about 0.5%, so the tuning seeds flatter the false jams by about half.

| Jams on eight tuning runs | Count | Within 30 s | Within 120 s |
|---|---|---|---|
| Open sky, over 1 m/s | 307 | 96% | 306 |
| Open sky, slower | 64 | 89% | 64 |
| Downtown, over 1 m/s | 18 | 67% | 18 |
| Downtown, slower | 20 | 30% | 18 |

Downtown a reported speed is off by 1 m/s, which is the creep itself, and a minute of creeping is about one GPS error.
A test on the pooled speeds of all cars in a street might do better, and was not built. With fixes 30 s apart, the third
driver has sent one fix from inside the jam when the 30 s are up, and one slow fix is also what a red light gives.

## Five seeds are too few for false jams

When the importer changed which service roads are open, Malta's false jams rose by two thirds. We suspected a change to
the estimator that was made at the same time. But the estimator changed nothing, and over more seeds nor did the
importer: a map with other segment ids draws other drivers and other jams from the same seed, and a run's figure lies
anywhere from 0 to 2.3%.

| False jams on Malta | Map built by 0.1.0 | By 0.2.0 |
|---|---|---|
| Seeds 200 to 204, the estimator of 0.1.0 | 0.74% | 1.25% |
| The same, that of 0.2.0 | 0.73% | 1.25% |
| Seeds 205 to 219, that of 0.2.0 | 0.77% | 0.63% |

Porto moved across two targets, probably for the same reason: from 0.41% false jams to 0.52%, and from 99.5% of jams shown within 120 s to all.
On Malta's first five seeds, 0.27% are there with no live traffic too, so those are not the estimator's.

## What was learned from the simulator

Its code was read during tuning, and two assumptions match it closely: the error of a reported speed (0.3 m/s plus 0.02
for each metre of GPS error), and that an accuracy is a 68% radius. Real receivers will differ. Over six runs:

| Assumption | Right at 35 m | Within 30 s | False jams |
|---|---|---|---|
| As chosen | 86.1% | 92.0% | 0.22% |
| A speed error a third lower | 85.1% | 92.9% | 0.98% |
| Half as high again | 84.7% | 86.7% | 0.13% |
| An accuracy is one standard deviation | 85.0% | 90.8% | 0.19% |

Seeds 100 to 104 were scored once, Malta included, and had up to three times the false jams allowed. That led to the last design,
which was tuned on seeds 1 to 9 again, so the manual reports seeds 200 to 204.

## Real trips

On the Porto taxi trips the median error is 18% and the bias −12% (seeds 1 to 3). Counting stops of up to 60 s away from
lights, not 10, gave 17.6% and −9%; a memory of 400 s gave 18.8%. The sample is too thin to choose by, and long stops
are pickups in a real fleet, so the limit is 15 s. Folding the nine hours into one made it worse (23.7% against 18.0%, seed 1),
probably as night and rush hour then mix. Speeds that remember the time of day would likely help most, and are not built.
