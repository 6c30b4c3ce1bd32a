# A ramp's jam showed on the motorway beside it

Status: partly fixed.
Found by a tester (a model) while testing 0.5.0. It was seen in 3 of 38 replays, and then brought about with a ramp
10 m from its motorway and 8 m of GPS error.

**How it showed.** With a free probe every 30 s, 26 of 41 answers gave the motorway 30 to 160 s of delay.

**Cause.** A slow car counted for its likeliest road, however close the next. Some of the ramp's cars are always on the
motorway by that, and they leave it again before two probes have passed them.

**First fix.** A slow car whose second guess is a ramp does not count, if a probe has driven along that motorway within 90 s.

In replays of 36 such queues, wrong answers fell from 447 to 13 of 5,004. With no probe on the motorway, the jam still showed there.

**Failed attempts.** Setting such cars aside with no passer would lose a standstill of three cars at the very fork. Doubling the doubt
that counts lost 388 of 3,600 answers in real jams on the motorway. Averaging the offsets of only the cars that are matched to the
motorway mended nothing at 1.5 m/s, as the matcher moves a car to whichever road its fixes are near.

**Fix.** Each held car sums its odds of being on the road against the ramp, whichever it is matched to. The cars within 200 m are
pooled. If they speak against even a tenth of them being on the road, none counts for it, unless its own odds are high.
Its first form [hid standstills in the lane next to a ramp](traffic-empty-ramp-hides-standstill.md).

With no probe on the motorway, wrong answers fell from 22% to 0.9%. Those replays had ramps 7 to 20 m away, 3 to 9 m of error and six seeds.

**Tests.** `Ramps.AQueueOnARampLeavesItsMotorwayFree` and `Ramps.AndAlsoIfNoProbeDrivesTheMotorway`. For the other side,
`Ramps.AQueueOnTheMotorwayShowsBesideThem` and `Ramps.QueuesOnBothShowOnBoth`.

**Cost.** A queue that forms on a motorway beside a ramp can show up to 90 s later under poor GPS. Each report of a car that is held
up on a motorway, a trunk road or a ramp takes a search of the roads nearby.

**The ramp's jam hid the motorway's,** if it had four times the probes and none had been driving the motorway. So three cars that
stand while the others move up 150 s later are now pooled by themselves. `Ramps.NorIfNoProbeHadDrivenItBefore` tests that.

These are wrong answers on 300 random streets of each kind, with seeds on which nothing was tuned. Ramps were 7 to 20 m away, with 3 to 9 m of error.

| World | Before | After |
|---|---|---|
| The motorway stands, and the ramp creeps | 12.6% | 0.7% |
| Both stand | 7.1% | 6.6% |
| Only the ramp creeps | 8.1% | 8.1% |
| Only the ramp stands | 5.1% | 5.0% |
| Only the ramp stops and goes | 3.2% | 4.0% |
| Only the ramp creeps, past two or three cars on its shoulder | 6.7% | 10.0% |

The last two rows are its cost. With 100 s in place of 150 the fifth was a point worse. Asking that a later car has got past the
standing ones lost two thirds of the gain, and saved little.

**Left.** Where both stand, only their places tell the two lines apart. `Ramps.AStandstillOnBothShowsOnTheMotorway` is expected to fail.

A further attempt kept the cars that are matched to the motorway on it, if three had stood for a minute with their own fixes near its line. Each form
jammed free motorways, so it was undone. These are wrong answers on 300 random streets of each kind, with untuned seeds, 8 to 30 cars on the ramp and no passers.

| World | Without it | Within 40% of the way to the ramp | Within 20% |
|---|---|---|---|
| Both stand | 22.2% | 5.6% | 10.1% |
| Only the ramp stands | 0.0% | 3.7% | 0.9% |
| Only the ramp stops and goes | 2.3% | 2.9% | 2.3% |

**Verdict.** Tried and failed, and not proved impossible. [A refit and looser constants](../late-jams.md#refitting) left the expected failure too.

**Rate.** This is an error of the estimate, which [the families](../jam-families.md) `ramp-queue` and `ramp-both` measure.
